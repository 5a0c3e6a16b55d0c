# LOSS-46: a task with a deleted log restarted empty after a forced recovery

**Found by** a model developer, in a simulated run of HANG-85. It takes a recovery on nodes that all missed a deletion, and the return of the others.

**Symptom.** The old task of a rescale, a removed stage, a removed source and both tasks of a deleted pipeline ran again from an empty log.
A sink repeated acknowledged results, and a source forgot its producers.

**Cause.** A deletion removes a replica's record with its entries. The surviving witnesses had the log's first manifest, whose commit index is 0.
The replicas that it names returned with intact disks and no entries, which the failover took as proof that nothing had committed.
One that had not restarted even overruled a surviving replica with the whole log.

**Fix.** A replica records the cluster generation of its first write. When a failover adopts a manifest of an earlier generation, a replica
without a write from that time counts as lost (rule 16 of `docs/replicated-log.md`). The task resumes from another replica, or is `data_unavailable`.
If the manifest has several segments, such a replica may be a new follower that no write has reached. It then counts as restarted, and the earlier segment must still be fetched.

**Rejected.** Tombstones on disk could never expire, and earlier releases have written none. Distrusting every replica without entries would stop idle tasks, whose logs are empty.

**Cost.** One field in the replica record, which is absent before the first recovery, and one in a reply.

**Limits.** A survivor that holds a prefix of the deleted log resumes the task from it, as in any recovery that misses a newer replica set.

**If the recovery also undoes the task's first witness set,** the task starts anew. Six simulated histories showed that, and that the deletion plays no part: the outcome is the same without it.
A source loses what the missing side had acknowledged. A sink handled its 12 inputs again, with new result ids, or stopped as `data_unavailable` once its source had trimmed them; none skipped an input.
The survivors' state equals that of a task which has never run, such as an unplaced one, and they must decide before a missing node returns. Stopping all such tasks would strand the backlog of each
that has not run, to prevent what the recovery does to everything else that the missing side accepted. So this is a limit of forced recovery. Its report now names these tasks,
and the manual no longer promises otherwise (`TestForcedRecoveryNamesATaskWhoseWholeLogItDiscards`).

**Regression.** An independent model tester of this fix found that an idle task stayed `data_unavailable`. In an empty log, the replacement of a follower leaves one segment,
so a new follower that no write had reached counted as lost. After the recovery, nothing distinguishes it from one that has deleted the log. Such a manifest is
now sent only after that follower's first reply, which costs the replacement one round trip (`TestSalvageResumesAnEmptyLogWhoseNewFollowerWasNotReached`).
The window remains for an owner of an earlier release, and while the witnesses are being replaced.

**Tests.** `TestTaskWithADeletedLogStopsAfterAForcedRecovery` in `internal/testing/simulator`; `TestDeletedLogStaysUnavailableAcrossFailoversAndRestarts` and
`TestSalvageIgnoresUnrestartedReplicasThatHaveDeletedTheLog` in `replog`.

## Independent review

An independent model reviewer agreed that both remainders are limits of [forced recovery](../../docs/guarantees.md#forced-recovery), by reading. The survivors cannot tell an undone task from one
that never ran, nor an unreached follower from one that has deleted its log. The report names the first, and the second ends with an explicit error.
