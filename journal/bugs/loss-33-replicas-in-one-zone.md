# LOSS-33: a failover put all three replicas in one zone

**Found by** an independent model tester that checked client histories under random faults.

**Symptom.** A stage's constraints matched one zone. Its failover dropped the follower in another zone, and the loss of the zone then took
acknowledged messages. With disks over half full, the log never left that zone.

**Cause.** A claim made both expected standbys its followers, without the zone rule. The correction was an optional copy, which needs half a disk free.

**Fix.** A claim leaves the second follower to placement if both standbys share its zone. A copy that takes a log out of a single zone
has the priority of a repair, also after an outage of the other zones.

**Cost.** Such a second standby has no replica, as in steady state.

**Tests.** `TestTakeoverKeepsAReplicaOutsideTheZoneOfItsStandbys` and `TestLogLeavesASingleZoneForAHalfFullDisk` in `replog`.
