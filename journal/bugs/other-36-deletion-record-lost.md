# OTHER-36 (open): the record of a consumer's deletion ends with its node

**Found by** an independent model reviewer of [LOSS-39](loss-39-late-acknowledgement.md), whose remainder it is.

**Symptom.** A consumer is deleted without a quorum, and the node that served the request fails. After a rescale, a `Fetch` of the deleted consumer creates cursors in the new tasks.
By reading, the same follows once 64 later deletions have evicted the record.

**Cause.** Only that node proposes the record, although each task has logged the deletion.

**Sketch of a fix.** A task that ends reports the consumers that it has deleted together with those that it passes on, in `ReportConsumers`, which already needs the quorum.
The pipeline keeps the highest evicted log index of each task group, and refuses a cursor index below it whose consumer was not passed on.

**Test.** `TestConsumerDeletionWithoutAQuorumOutlastsItsNode` is the expected failure.
