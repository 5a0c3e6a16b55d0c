# LOSS-35: an abandoned forced recovery replaced a later one

**Found by** an independent model tester of the operator's tools. One node was recovered and switched off. Three others were then
recovered, and acknowledged messages. The first node's return replaced their state.

**Cause.** Generations grow by a random step, and the higher one always won.

**Fix.** The state and each message list the generation's ancestors. A node whose generation has had three voters, and so may have
acknowledged something, accepts only its descendants. A generation that never had three still yields to a higher one.

**Rejected.** Ordering generations by time: no clock is trusted. Letting the abandoned node join the lower generation: its log
fences have the higher one.

**Cost.** The two sides stay apart until the operator empties one. A node logs each peer that it ignores.

**Tests.** `TestUnrelatedRecoveryDoesNotReplaceAGenerationWithThreeVoters`, `TestNodeOfARecoveredGenerationAdoptsItsDescendants`.
