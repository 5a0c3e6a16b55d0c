# HANG-21: in a minority, an optional change of followers stopped a task

**Found by** an independent model tester of the replicated log and its failover.

**Symptom.** An owner with both followers took its standby back 8 s into a partition, and was blocked until the partition healed.

**Cause.** A planned change probed only the newcomer, although nothing commits until its manifest is durable. The replacement of a degraded follower probed nobody.

**Fix.** Both start only when a write quorum of witnesses has answered within the last follower timeout.

**Remains.** A partition that begins between those answers and the manifest's still stalls the log: the other side may have stored that
manifest, so the owner cannot return to the old followers.

**Cost.** One probe per witness and change.

**Test.** `TestOptionalFollowerChangeWaitsForWitnesses` in `replog`.
