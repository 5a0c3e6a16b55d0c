# HANG-41: three live nodes committed nothing if one was draining

**Found by** an independent model tester of the replicated log and its failover.

**Symptom.** Of five nodes, one was drained and two were killed. With a quorum and three live replicas, "the manifest cannot be written".

**Cause.** Witnesses fell back to degraded nodes but not to draining ones, so the set kept a dead member.

**Fix.** Draining nodes are witnesses of last resort, for new logs too. That alone stopped working when [absent voters were retained](hang-5-voters-shrink.md):
the second loss then ends the quorum, which a new witness set needs. While only three nodes are up beside an absent voter, a draining node
therefore is a fourth witness in advance.

**Cost.** `node drain` waits for a third witness, as it does for a follower, but not for the fourth.

**Tests.** `TestDrainingNodeIsAWitnessOfLastResort` in `placement`; `TestTwoNodesAndADrainingOneKeepCommitting` in the simulator.
