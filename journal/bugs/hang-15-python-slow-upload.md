# HANG-15: Python could not publish a large message on a slow link

**Found by** an independent model tester of field conditions.

**Symptom.** A message of 5 MB at 2 Mbit/s failed after 60 s, although 15 MB had been sent.

**Cause.** The silence timeout bounded the write of the whole request, and also its replication. Each attempt started from the
first byte.

**Fix.** The request is written in parts of 16 KiB, each with its own timeout. While it waits for the response, the client probes
the node on a second connection, and allows a live one time in proportion to the request's size.

**Rejected.** Waiting without limit while probes succeed: they use another connection, and the request's may be dead.

**Cost.** One more connection for a request that takes over 1.5 s. A probe can extend a call beyond `timeout_seconds` by its own
timeout. An upload must still fit into `timeout_seconds`.

**Test.** `test_slow_upload_is_sent_once` and `test_slow_replication_does_not_repeat_request`.
