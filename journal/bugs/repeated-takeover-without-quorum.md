# Without a quorum, a node could take over a task only once

**Found by** the review of documented limits, and again by an independent model tester of [log-only owners](loss-12-unplaced-log.md).

**Symptom.** Once each follower had run the task and lost it, the task waited for the quorum. A pinned task did so after its node's second absence.

**Cause.** Two claims of one node expect the same epoch, so subscribers would have kept their dead subscriptions. The second was refused.

**Fix.** From protocol 3, subscribers and gateways treat a higher ballot of an unassigned owner as a move. A repeated claimant that is then
assigned asks for another epoch, which moves those that made no lookup.

**Cost.** That renewal stops the task for 2 s when the quorum returns.

**Tests.** `TestNodeTakesOverRepeatedlyWithoutAQuorum` and `TestSubscriberThatMissedALogOnlyOwnerFollowsTheRepeatedClaim` in the simulator.
