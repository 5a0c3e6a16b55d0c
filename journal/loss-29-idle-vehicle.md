# LOSS-29: the rollback of a vehicle that had been idle in range was silent

**Found by** an independent model tester of the documented limits.

**Symptom.** Ten messages, spooled out of range, vanished with a restore and without a report.

**Cause.** Disk marks advanced only with writes, so the observers had nothing that the copy lacked.

**Fix.** A connected node advances its mark every 5 s if it has a spool, and otherwise every minute.

**Rejected and failed attempts.** No fix exists for a vehicle that is in range for less than that after the copy: no other party
has any knowledge that distinguishes the copy from the original.

**Cost.** For each mark, one small fsync on the node and on each of five observers.

**Test.** `TestRollbackOfAVehicleThatWasIdleInRangeIsReported`.

## Damage to the last write

**Symptom.** A flipped bit in the newest spooled message removed it at the next start, without a report.

**Cause.** A damaged last commit looks like a torn write, which was never confirmed.

**Fix.** A call returns only after a second commit, so its messages are never in the last one (`TestDamageToTheLastSpooledMessageIsReported`).

**Cost.** Two fsyncs and two pages for each call, instead of one.

## What remains, and why

A copy and its restore within one absence. Take two histories that differ only in whether messages were spooled between the two. After the restore, every disk
and every process is the same in both, unless the producer has kept its count elsewhere. A report would therefore have to follow every restart. Damage that erases both
commits is such a restore.

## Regression

Seeds 40497 and 40750 of `TestSpoolUnderRandomFaults` delivered a message twice. The upload had started after the first commit, the node stopped before its answer, its disk lost
the batch, and the client's retry looked new. The upload now waits for the second commit (`TestUploadDoesNotPrecedeTheAnswerToItsClient`). A lost answer could always
do the same, so a run's first request after a restart of the node now counts as a repetition (`TestRetryOfAnUploadedRequestAfterARollbackIsHeld`).
