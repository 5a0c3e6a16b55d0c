# HANG-38: a deletion that a forced recovery had undone still blocked the pipeline

**Found by** an independent model tester of the operator's tools.

**Symptom.** Four nodes deleted a pipeline, and the cluster was recovered on the other three. After the four had returned, no failover of that pipeline completed.

**Cause.** Each of the four kept a tombstone in memory for an hour, and as a witness rejected every owner.

**Fix.** Tombstones and confirmations in flight end with their cluster generation, and never reject an owner of a later one.

**Cost.** None.

**Test.** `TestDeletionInADiscardedGenerationHasNoEffect` in `internal/testing/simulator`.
