# A spare follower

Status: modeled, not built. [A late replacement](anticipated-replacement.md) gains as much without new rules. The model is `internal/testing/logmodel/replication`; `make models` repeats every search.

## Problem

A lost node usually follows the upstream log of its own task. That log commits again only after a new manifest, which is 91 ms
of a failover of 596 ms. Replacing the follower at each suspicion [cost too much](prepared-takeover.md). The proposal: the last segment names
a spare. An entry commits on the owner, the standby, and either the other follower or the spare. A successor fences the standby, or
else both others, and adopts the longest.

## Result

The commit rule is safe. "Adopts the longest" loses acknowledged entries, and so do today's forms of rules 3 and 10.
With the rules below, no search finds a violation. **But the spare makes mass failures worse**, so build it last, if at all; see Cost.

## The rules, for docs/replicated-log.md

| Term | Meaning |
| --- | --- |
| Replica set | The owner, a first and a second follower, and optionally a spare. The first follower is the standby, where placement allows. |
| Commit set | The owner, the first follower, and either the second follower or the spare. A replica set has one or two. Only the manifest gives these roles. |

3. **Commit.** The owner commits in index order, when a commit set of the last segment has fsynced the entry. Until a manifest
   that lists the segment is durable, so must a commit set of each replica set since the last durable one, in the roles and incarnations that it had there.
   A follower's replies count only from when it last joined. The second follower and the spare may have gaps.
4. **Follower replacement.** As today. Adding or removing a spare, and exchanging roles, are replacements too.
5. **Failover.** The new owner:
   1. as today;
   2. fences one replica of each commit set of that manifest's last segment: the owner, the first follower, or both others. It adopts
      the contiguous entries of the **union** of their replies, from the highest commit index or first index that any of them reports;
   3. waits until a commit set of its new replicas has fsynced the adopted entries that it does not know to be committed;
   4. as today.
7. **Repair.** The owner copies closed segments to the current replicas that lack them. After a commit set has fsynced each entry of a
   segment, a new manifest names the current replica set for it.
8. **Replica deletion.** As today. A manifest names its spares. A spare keeps its entries when the second follower returns.
10. **Restarted replica.** As today, for each commit set by itself: one without an unrestarted reply needs all three, and takes their union. A restarted spare
    is no exception, even if it was never written. A commit set whose three disks are lost makes the log unavailable, whatever the fourth replica has.

The invariant *recoverability* becomes: for every witness majority, a commit set that the highest manifest names for an acknowledged entry stores it.
`ConfirmOwnership` needs the same nodes as a commit. That is not modeled; it follows by treating its write as an empty entry.

**The switch.** The commit rule belongs to the segment, not to the task's record or the protocol version. A successor applies the rule of the manifest that it
finds, whatever its view shows. An owner names a spare only when every member has protocol 4. Then the model allows adding and removing one at any manifest,
so waiting for the task's next assignment is safe, and not needed for safety.

## Counterexamples

O is the owner, S the first follower, F the second, and P the spare. Each is a planted defect of the model.

| Wrong rule | Shortest trace |
| --- | --- |
| Adopt the longest of F and P | Entry 1 commits on O, S and F; entry 2 on O, S and P. F has one contiguous entry and P none, so entry 2 is lost. |
| Await only the followers that have left (`former_followers.go`) | The owner adds P, or exchanges roles, and nobody leaves. It commits on O, S and P before the manifest is durable. A successor finds the old manifest and adopts F. |
| Any one replica suffices | An entry commits on O, S and F, and the successor adopts P. The same holds for a successor that takes `Task.Standby` for S, or ignores the spare's field. |
| A lost replica counts as empty, if another replies | An entry commits on O, S and F. All three disks are lost, and P replies: silent loss, where today's log is unavailable. |
| Read F or P without a fence | The read finds nothing; the entry then arrives and commits. |
| Trust a restarted F or P | It was rolled back, and the other one never had the entry. |
| Commit on any three | O, F and P commit, and S takes over alone. |
| Rule 8 overlooks F or P | The third copy is deleted. |
| Ignore a reported trim | The reply has a gap at its start, so the successor adopts too little. |

The other defects are today's rules. There are 27 in all, with those of delivery, and the search finds each within 140,000 states.

## Cost

An acknowledged entry is on three nodes, so it survives any two losses. With the other two unrestarted, the log is also **available** after any two of its four
replicas. It is unavailable when O, S and *either* other one are gone; today that takes all three of O, S and F. F cannot know whether the owner has used P.
So a spare that is down or has restarted is a liability, and must be replaced or removed at once, even in an idle log.

Pipelines of five tasks that can run, with [witnesses per pipeline](correlated-witnesses.md), in percent:

| Loss | Without a spare | With one |
| --- | --- | --- |
| 50 of 600 nodes | 99.7 | 99.5 |
| A sixth of 2,000 | 97.3 | 95.4 |
| 44% of 2,000 | 42.3 | 32.3 |
| 5 of 12 zones | 79.3 | 65.6 |

When O and S are lost together, F must also ask P, which adds a round to the failovers that already form the tail. A third follower's churn adds about half
to the manifests. The gain that an oracle measured was 44 ms of the median, and nothing of the p99.

An alternative without the lasting cost: name the spare only at a suspicion, and remove it when F has caught up. The searches "with either" cover its safety.
It needs no repair, but two manifests for each fade, so it must be measured against the early replacement that failed.

## Searches

| Spare | Nodes, entries | Bounds | States, all searched |
| --- | --- | --- | ---: |
| Without | 4, 1 | A takeover, a replacement | 230,523 |
| Without | 3, 1 | Two takeovers, a replacement | 1,056,141 |
| Without | 3, 1 | A takeover, a power loss, two rollbacks; until adoption | 10,474 |
| Without | 4, 1 | A takeover, a replacement, a repair, a rollback; until adoption | 49,472 |
| Without | 3, 1 | A takeover, delivery | 2,561 |
| With | 4, 1 | A takeover, a power loss | 1,146,639 |
| With | 4, 1 | A takeover, a rollback, delivery | 564,477 |
| With | 4, 1 | Two takeovers, a rollback; until adoption | 5,471,652 |
| With | 4, 1 | A takeover, two power losses, two rollbacks; until adoption | 292,378 |
| With | 4, 1 | A takeover, two power losses, a rollback, an empty disk; until adoption | 358,205 |
| With | 4, 1 | A takeover, three empty disks; until adoption | 7,828 |
| With | 4, 1 | A takeover, two replacements; until adoption | 407,473 |
| With | 4, 2 | A takeover, two trims; until adoption | 20,386 |
| With | 4, 2 | A takeover, a rollback, an empty disk; until adoption | 238,553 |
| With | 4, 2 | A takeover, a replacement; until adoption | 621,340 |
| With | 5, 1 | A takeover, a replacement, a repair; until adoption | 385,373 |
| With | 5, 1 | A takeover, a replacement, a rollback; until adoption | 807,456 |
| With either | 4, 1 | A takeover, a replacement | 1,273,097 |
| With either | 4, 1 | Two takeovers; until adoption | 266,444 |

Random walks combine everything: 5 nodes, 3 entries, a repair, delivery, and two each of takeovers, replacements, trims, power losses and disk faults. 300,000 walks for each of the three
forms, of 90 million steps in all, found no violation. Two searches with a spare were stopped unfinished: two takeovers with all later commits, and two replacements on five nodes.

A successor may run on any node and choose any replicas. It may adopt more than it must, and know any commit index of an earlier owner. Each row requires
that named steps are reachable, such as an adoption from F and P alone, or a commit by a replaced owner. "Until adoption" stops the last owner after step 5.2.

The rows without a spare are today's rules, transcribed from `failover.go`, `former_followers.go`, `server.go` and `replica.go`. That match is by reading, not by a test.
The model found no bug in them. Two violations on the way were the model's own: it counted a reply across a gap in a node's membership, and it let a power loss
erase a fence but keep the trim that is in the same record.

**Omitted:** time and liveness; disk marks and absent replicas, so at most two disks lose data unnoticed; damaged entries; forced recovery; forwarding; a claim's early copy; bids, which
are in [the other model](local-verdicts.md); a change of candidates during step 5.3. No search combines the two models. A fingerprint collision could hide a state.

## Build plan

Paths are in `internal/node/dataplane/replog`. Each step leaves the product working; only step 6 names a spare.

1. `manifest`: add `Segment.Spare`, and `Segment.ListCommitSets`, which all rules use. `NamesNode` includes the spare; `mergeSegments` and `WithRepairs` compare roles and the spare.
   On the wire, make it a **fourth element of `Segment.replicas`**. Today's `Decode` rejects that, but would ignore a new field and adopt F alone.
   Witnesses and replicas store manifests, so this needs the new disk version.
2. `failover.go`: four replies. Turn `findRequiredIndex` and `canTrustRestarted` into functions of one commit set that return extents. Both must be known; the required index is
   the end of their union. `discardAbsentReplies` and `isDamaged` stay per reply. `fetcher.go` must move on to the next source at a gap. `salvage.go` asks the spare too.
3. `former_followers.go`: keep the replica sets since the last durable manifest, not the followers that left. `findCommittableIndex` takes, for each set, the minimum of O, S and the end of the
   union of F and P. Use the same function in `confirmation.go`, and update `invariants.go`.
4. `replication.go`, `follower.go`: at a suspicion of F, send P the entries above the commit index, directly. Stop when F has answered and passed the commit index, and fill F's gap as a repair.
   P gets manifests and trims. Disk reservations include it while it is written.
5. `repair.go`: `isCopied` and `countCopies` count by commit set and entry. When F fails, P becomes the second follower, and has only its part of the closed segment.
6. `follower_selector.go`, `placement/followers.go`: put the standby first, and choose the consumer's standby as the spare. Both commit sets must span two zones. Remove a failed or restarted spare at once.
7. `owner_watcher.go` (`rankCandidate`), `standby.go` (`IsReplicaCurrent`, `prepareSessions`), `HasReplica`, the status and the checkers of three copies assume three complete replicas.

Plant the nine counterexamples in `test/defects`. Each needs a directed test of `replog` that follows its trace; the random trials also need fades of F that alternate the commit sets.
