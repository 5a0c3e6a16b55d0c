# HANG-70: a task without most witnesses cannot replace a replica, even with a quorum

**Found by** the model developer of the [prepared takeover](../decisions/prepared-takeover.md), as its cost.

**Symptom.** A task that has lost most of its witnesses and one replica waits for either to return.

**Why no fix is safe.** The missing nodes may be running in another partition, where they are a witness majority with a replica. Tasks must fail over
without a quorum, so they commit there. The side with the quorum cannot tell that from their loss, and must not commit too. A lease would tell, but safety may not depend on clocks.

**Rejected.** A promise of all three replicas could replace the witnesses. It helps only a task that has all three, which keeps committing.

**Narrowed.** A follower that returns without a restart [resumes the log](hang-21-optional-follower-change.md).

**Test.** `TestFollowerIsNotReplacedWithAQuorumButWithoutMostWitnesses` in `replog` requires the wait, and its end.

## Independent review

An independent model reviewer agreed that this is [inherent](../../docs/guarantees.md#inherent-limits). It follows from the promise of failover without a quorum.
