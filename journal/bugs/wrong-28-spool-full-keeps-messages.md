# WRONG-28: in Go, a message that `SPOOL_FULL` had "dropped" stayed pending

**Found by** an independent model tester of the clients.

**Symptom.** A program that spooled it again, as documented, delivered it twice.

**Cause.** If the read of the position after the refusal failed, `Flush` kept the messages but returned `SPOOL_FULL`.

**Fix.** It returns the error of that read, as Python does.

**Cost.** None.

**Test.** `TestSpoolFullIsReportedOnlyForDroppedMessages`.
