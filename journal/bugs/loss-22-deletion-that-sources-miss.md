# LOSS-22: a minority acknowledged messages of a deleted pipeline

**Found by** an independent model tester of the documented limits. The three replicas of a source were cut off, and the majority
deleted and recreated the pipeline. A new `publish` through the minority exited 0, and its messages were discarded.

**Cause.** A deletion needed only the voters, while a source needs only its replicas.

**Fix.** The minority cannot know, and must keep working, so the deletion waits instead. It reads each source's replica set from a
witness majority, and must reach one of those replicas; otherwise it fails with `DATA_UNAVAILABLE` and changes nothing. The
replicas that it reaches refuse publishes until they know its outcome, which covers a partition between the check and the commit.
`pipeline delete --force` skips all of this, for replicas that are gone for good, and can still discard such messages.

**Rejected.** Confirming after the commit: a retry would find the pipeline gone, and succeed.

**Cost.** A deletion takes one read and two more round trips. After `OUTCOME_UNKNOWN`, publishes pause for 8 s, or until those
replicas reach a quorum. A definite refusal releases them; a tester found that the first version did not.
Nodes of earlier releases neither check nor pause.

**Tests.** `TestDeletionIsRefusedWhileTheReplicasOfASourceAreCutOff`, `TestSourceThatIsCutOffDuringADeletionAcknowledgesNothing`,
`TestClientsOfPipelineRecreatedDuringPartition`.
