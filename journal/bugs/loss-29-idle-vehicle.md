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

## A replaced disk that had uploaded nothing

**Found by** an independent model reviewer of the open bugs.

**Symptom.** A vehicle spooled out of range and lost its disk. Its new disk reported nothing, not even when it spooled again.

**Cause.** Only a task's position told a new disk of its predecessor, and no task had one.

**Fix.** A node in range records its disk in the control state once a producer has called it, for as long as no task has acknowledged a message of that spool. Another disk
of that name reports a loss when it joins (`TestReplacedDiskThatHadUploadedNothingIsReported`).

**Gap.** An independent model tester showed that a restart removed the record of an idle producer, if the node had another spool. The stages with such producers
were only in memory, and are now stored (`TestDiskRecordOfAnIdleProducerOutlastsARestart`).

**Rejected.** A report for every name that had another disk. Nodes that never spool are wiped routinely, and each would leave the cluster unhealthy until an operator's command.

**Cost.** Up to two control operations for a spool whose first upload takes over 5 s, and about 40 bytes of control state meanwhile. It needs protocol version 3. A node with an idle producer advances its mark every 5 s,
and its replacement raises a report even if nothing was spooled.

## A replaced disk whose pipeline was recreated

**Found by** a model tester, by reading. A model developer reproduced it in the simulator.

**Symptom.** A vehicle uploaded, left, spooled, and lost its disk. Nothing was reported if its pipeline had been recreated meanwhile, or if the new disk never spooled for that stage.
Conversely, a routine wipe raised a report if an idle producer's pipeline had been deleted.

**Cause.** The first upload removed the disk record, and left the report to a task's position. That ends with its pipeline, and only a spool of that stage reads it.
A node without spools never removed its record.

**Fix.** The record stays while the disk has messages, or a source stage exists under a name for which a producer has ever called the node.

**Failed attempt.** A drain removed the record once the spools were empty, to spare a planned replacement its report. An independent model tester drained a node, switched it off, started it out of range,
and lost 100 messages without a report. The cluster cannot tell that from a replacement, so the exception was removed (`TestReplacedDiskIsReportedIfItsNodeWasUsedAfterADrain`).

**Rejected.** Recording the pipeline's id with the disk, to report only after a recreation. It misses the disk that never spools again.

**Cost.** About 40 bytes of control state for each node that spools. Its wipe raises a report at once, besides that of each stage. A node keeps the names of all stages that it has spooled for.

**Test.** `TestReplacedDiskIsReportedAfterItsPipelineWasRecreated`, `TestDiskRecordEndsWithItsPipeline`, and the others in their file.

## What remains, and why

A lost disk whose first producer started out of range. To every other node, its history equals that of a node that never spools, so a report would have to follow every wipe
(`spool_limits_test.go`).

A copy and its restore within one absence. Take two histories that differ only in whether messages were spooled between the two. After the restore, every disk
and every process is the same in both, unless the producer has kept its count elsewhere. A report would therefore have to follow every restart. Damage that erases both
commits is such a restore.

## Regression

Seeds 40497 and 40750 of `TestSpoolUnderRandomFaults` delivered a message twice. The upload had started after the first commit, the node stopped before its answer, its disk lost
the batch, and the client's retry looked new. The upload now waits for the second commit (`TestUploadDoesNotPrecedeTheAnswerToItsClient`). A lost answer could always
do the same, so a run's first request after a restart of the node now counts as a repetition (`TestRetryOfAnUploadedRequestAfterARollbackIsHeld`).

## Independent review

An independent model reviewer agreed that this is [inherent](../../docs/guarantees.md#inherent-limits). The contact of 5 s could be shorter, at the cost of more marks, but the case without any contact would remain.
The tests now also require that the producer's count exposes both losses.
