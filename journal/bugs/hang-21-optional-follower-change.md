# HANG-21: in a minority, an optional change of followers stopped a task

**Found by** an independent model tester of the replicated log and its failover.

**Symptom.** An owner with both followers took its standby back 8 s into a partition, and was blocked until the partition healed.

**Cause.** A planned change probed only the newcomer, although nothing commits until its manifest is durable. The replacement of a degraded follower probed nobody.

**Fix.** Both start only when a write quorum of witnesses has answered within the last follower timeout.

**Second fix.** A partition could still begin between those answers and the manifest's. Another model tester found that a follower's pause of 2 s had the same
effect without most witnesses. The owner cannot return to the old followers, because the other side may have stored the new manifest. Until that is durable, it
therefore commits on the old and the new followers together. A successor fences one of them, whichever manifest it adopts.

**Cost.** One probe per witness and change. While a manifest is overdue, each entry has a copy for each former follower, and needs all of them.

**Third fix.** A model developer followed a lead: quotas and reservations omitted the former followers. A backlog filled such a disk beyond its capacity,
and cursors waited behind the entries that it refused. Both now include every follower that receives entries. While the manifest is overdue, a full former follower thus throttles the log.

**No fix is possible for the rest.** If a former follower is unreachable too, the task waits until it or a witness majority returns. The owner cannot
distinguish that from a partition in which the witnesses never stored the new manifest, and a successor has fenced only that follower. A commit
there would be lost (`TestSuccessorThatFencesOnlyAFormerFollowerStopsTheOwner`). `TestOwnerWaitsForItsFormerFollowerOrMostWitnesses` requires the wait.

**Tests.** `TestOptionalFollowerChangeWaitsForWitnesses` and `former_followers_test.go` in `replog`.

## Independent review

An independent model reviewer agreed that this is [inherent](../../docs/guarantees.md#inherent-limits).
