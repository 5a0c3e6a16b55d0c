# HANG-79: an unavailable partition blocked a Python publish to another

**Found by** a model tester, by reading. A model developer reproduced it with a fake connection.

**Symptom.** After a routine `PRODUCER_MISMATCH`, as on a task that has evicted a producer, the call waited for all partitions of the stage.

**Cause.** The producer read its position in all partitions, but needed only one. The Go client already named it.

**Fix.** The request names the partition. Nodes of earlier releases ignore that.

**Cost.** None.

**Test.** `test_mismatch_is_resolved_while_another_partition_is_unavailable`.
