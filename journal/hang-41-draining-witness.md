# HANG-41: three live nodes committed nothing if one was draining

**Found by** an independent model tester of the replicated log and its failover.

**Symptom.** Of five nodes, one was drained and two were killed. With a quorum and three live replicas, "the manifest cannot be written".

**Cause.** Witnesses fell back to degraded nodes but not to draining ones, so the set kept a dead member.

**Fix.** Draining nodes are witnesses of last resort, for new logs too.

**Cost.** None. `node drain` waits for such a witness, as it does for a follower.

**Test.** `TestDrainingNodeIsAWitnessOfLastResort` in `placement`.
