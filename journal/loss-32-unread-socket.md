# LOSS-32: `consume` acknowledged unread results in a socket pair

**Found by** an independent model tester of the clients.

**Symptom.** A parent such as Node.js connects its child with a socket pair. When it failed without reading, all results were
gone.

**Cause.** Only FIFOs were inspected.

**Fix.** `SIOCOUTQ` bounds the unread bytes of a socket. It is zero after the reader has closed, so the socket's error counts as
unread data.

**Cost.** The kernel counts its overhead, so results are acknowledged later than in a pipe. For TCP only the receipt by the other
host is known.

**Test.** `TestStandardStreamsAndFiles/UnreadResultsInASocketAreNotAcknowledged`.

**TCP.** There `SIOCOUTQ` falls to zero when the peer's kernel has the bytes. TCP has no receipt for a read, so the writer sees the same packets whether or not the reader
has read them, until that closes. Waiting for the close would acknowledge nothing under `--follow`, and hang with a reader that waits for the exit.
`TestUnreadResultsInATCPSocketAreNotAcknowledged` shows this open case on a loopback connection, as an expected failure.
