# HANG-36: a node died or froze with the reader of its log

**Found by** an independent model tester of field conditions.

**Symptom.** A closed pipe killed it with SIGPIPE. With a full one it answered nothing, and ignored SIGTERM.

**Cause.** The event loop wrote its records directly to descriptor 2.

**Fix.** A goroutine writes them from a queue of 4,096, and the agent handles SIGPIPE.

**Rejected and failed attempts.** `signal.Ignore` would be inherited by tasks.

**Cost.** Records are dropped, and counted, while the queue is full. A crash can lose the last ones.

**Test.** `TestNodeOutlivesTheReaderOfItsLog`.
