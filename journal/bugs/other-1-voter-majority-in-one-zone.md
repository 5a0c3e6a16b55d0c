# OTHER-1: one zone got the majority of the voters

**Found by** an independent model tester of the control plane. With zones of 4, 2 and 2 nodes, two restarts of one node gave the
large zone four of seven voters, and its loss ended the quorum.

**Cause.** A flapping node ranked below every stable one, whatever their zones. The voter count ignored zones too, so all nodes of
zones with 5, 2 and 2 voted.

**Fix.** A node that would give its zone the majority ranks below a flapping one. The cluster has fewer voters, but at least
five, if only that avoids a zone's majority. The limit also holds for nodes with `voter: preferred`, if two zones have some: they keep their majority together. The lower count needs
protocol 3: a tester of this fix saw old and new nodes alternate between seven and five voters.

**Failed attempt.** The first fix kept nine voters or more in a fleet of more than 32 nodes, and narrowed the manual's promise to match.
An independent checker showed that zones of 2, 2 and 29 nodes had 7 of 11 voters in one zone. That fix also counted on the vote of
a degraded node, which then went to the large zone.

**Cost.** Such a cluster tolerates fewer unrelated node failures: two voters at once with three nodes outside the large zone, and
three with four, whatever the size of the fleet.

**What remains.** No fix is possible in two cases, because quorums must intersect. If only two nodes are outside a zone, that zone must be
a quorum to tolerate their loss. If all preferred nodes are in one zone, it must be a quorum for the night, when the others are off. In neither case can the
nodes outside it be a quorum too. Both have tests in `scheduler/zone_majority_test.go`.

**Tests.** `TestNoZoneGetsTheMajorityOfVoters`, `TestPreferredVotersOfSeveralZonesGiveNoZoneTheMajority`, `TestUnequalZonesGetTheMostVotersThatSurviveAZoneLoss` and
`TestReplacementOfADegradedVoterGivesNoZoneTheMajority`.

## Independent review

An independent model reviewer agreed that this is [inherent](../../docs/guarantees.md#inherent-limits).
