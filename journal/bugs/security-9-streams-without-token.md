# SECURITY-9: one frame without a token started thousands of goroutines

**Found by** a model tester, by reading. A model developer reproduced it.

**Symptom.** 24 QUIC connections that each sent one frame made the node start 22,000 goroutines.

**Cause.** A frame opens all streams of lower ids, and the HTTP/3 server handles each at once.

**Fix.** Until it has shown a token, a connection gets 16 handlers. At most 16 such connections may have further streams waiting. The elements of packed
lists now also count toward the field limit of a request.

**Rejected.** Closing a connection at its 17th stream: a consumer opens one for each partition before the first is verified.

**Cost.** If over 16 clients with many partitions are between their handshake and their first token, one of them reconnects.

**What remains.** Each connection can still fill its receive window of 8 MiB for 30 s. That is not amplified: it takes as many bytes on the link, and 20 Mbit/s
carry 75 MB in that time. QUIC fixes the initial window before any token is known.

**Test.** `TestNodeBoundsTheStreamsOfConnectionsWithoutAToken`, `TestAuthenticationAdmitsWaitingStreams`, `TestElementsOfAPackedListCountAsFields`.
