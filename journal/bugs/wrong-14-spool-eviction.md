# WRONG-14: a spool stored a late first batch again after an eviction

**Found by** a model tester, by reading. A model developer reproduced it in the simulator.

**Symptom.** Once 1,024 other producers had finished on a node, a late copy of a finished producer's first request was spooled again.

**Cause.** The spool had forgotten the producer's count, but still accepted its run id.

**Fix.** An eviction ends the run, so its messages get `CONFLICT`. A full table of run ids is no longer cleared, but kept for 65,536 further producers.

**Cost.** Up to twice the memory for run ids, about 5 MB.

**What remains, and why.** A request without `runId`, as from an earlier release, equals the first of a new producer, [as for a task](wrong-14-message-ids-after-deletion.md).
So does one that is delayed beyond those 65,536 producers, or that follows an equally late read of the position by its run.

**Test.** `TestSpoolRefusesALateFirstBatchOfAnEvictedProducer`. `TestSpoolRefusesALateFirstBatchWithoutARunID` is an expected failure.
