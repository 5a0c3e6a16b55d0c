# A planned move was counted as a false failover

**Symptom.** One run of `narrowband` reported four false failovers within 0.2 s, on nodes about which there was no verdict.

**Cause.** They were the targets of a degraded node's tasks. The event `task assigned` had an epoch that its proposer computed from the record it had planned with. The old owner had renewed
its range of ballots in between, so the assignment got the next epoch. The testbed took the new owner's `task acquired` for a second, unplanned move.

**Fix.** The event has the epoch of the executed record. `TestAssignmentIsLoggedWithItsExecutedEpoch` covers it. No task was affected.
