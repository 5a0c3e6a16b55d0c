# LOSS-28: after a rollback, a spool deleted new messages that equaled uploaded ones

**Found by** an independent model tester of the documented limits.

**Symptom.** A sensor spooled ten equal readings after a restore, and its node rebooted. They were neither uploaded nor held.

**Cause.** The comparison with the task covered only keys and payloads.

**Fix.** Each upload names the run of the node that accepted its messages, and the task stores that with the position. Equal
messages of another run are a disagreement, and so are held. The value uses the `RequestStart` of JSON clients, which owners of
protocol 2 already store.

**Rejected and failed attempts.** A durable record that no upload has started does not help: a copy of the disk from before an
upload says the same.

**Cost.** 11 bytes in the log for each spooled message. Positions that 005bf5f uploaded have no run.

**Test.** `TestEqualMessagesOfARunAfterARollbackAreHeld`.
