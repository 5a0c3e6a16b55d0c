# A witness set that was proposed before a drain could commit after it

**Found by** the review of this journal; it was never seen on real processes.

**Cause.** A drain read only committed witness sets.

**Fix.** A log counts as under-replicated, for which a drain waits, while its next witness set has a draining member. That needs
the owner's view to show the drain, so the drain also waits for each node that answers and still sees the member as up.

**Cost.** A node whose view lags delays a drain.

**Tests.** `TestLogIsUnderReplicatedWhileADrainingWitnessMayCommit` in `replog`, `TestOwnerReportsADrainThatItHasNotSeen`.
