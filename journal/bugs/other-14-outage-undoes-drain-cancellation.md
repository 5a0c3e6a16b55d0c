# OTHER-14: an outage undid the cancellation of a drain

**Found by** an independent model tester of the control plane. A draining node went out of range, the cancellation was acknowledged
before its verdict, and the node returned as draining.

**Cause.** The verdict overwrote the status, and the node rejoined with the last one that it had seen. A drain was lost likewise.

**Fix.** From protocol 3, the record of a Down node keeps whether it was draining, and that decides when the same incarnation rejoins.

That record is removed after two minutes, so the first fix ended there. The state now keeps the identity of a member that was removed while
draining, until its name joins again.

**Cost.** About 30 bytes of control state for each drained node that never returns.

**Tests.** `TestOutageKeepsADrainOrCancellationThatTheNodeHasMissed`, `TestMissedDrainOrCancellationOutlastsTheNodesRemoval`.
