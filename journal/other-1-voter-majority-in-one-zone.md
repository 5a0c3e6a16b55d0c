# OTHER-1: one zone got the majority of the voters

**Found by** an independent model tester of the control plane. With zones of 4, 2 and 2 nodes, two restarts of one node gave the
large zone four of seven voters, and its loss ended the quorum.

**Cause.** A flapping node ranked below every stable one, whatever their zones. The voter count ignored zones too, so all nodes of
zones with 5, 2 and 2 voted.

**Fix.** A node that would give its zone the majority ranks below a flapping one. The cluster has fewer voters, but at least
five, and nine in a fleet of more than 32 nodes, if only that avoids a zone's majority. The label `voter: preferred` still ranks first. The lower count needs
protocol 3: a tester of this fix saw old and new nodes alternate between seven and five voters.

**Cost.** Such a cluster tolerates fewer unrelated node failures.

**Test.** `TestNoZoneGetsTheMajorityOfVoters`.
