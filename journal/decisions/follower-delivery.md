# Delivery from a follower

Status: modeled, not built. The model is `internal/testing/logmodel/replication`, with the invariant *committed-delivery*.

## Problem

An owner's uplink carries each result to its followers and again to its readers. A follower could serve readers instead, and a consumer's hot standby could take the consumer's place as a follower, and forward to its owner.

## The rule, for docs/replicated-log.md

**Delivery.** A replica may deliver an entry if the writer of the newest manifest that it knows has announced a commit index that covers the entry, and that manifest gives the entry's creating epoch. It skips no index.
It keeps the announcement in memory only. It need not be a current replica, and may have been fenced.

`ReadLocalCommitted` implements this already, for readers on the follower's node. A committed entry stays committed, so the rule does not depend on who receives it.
The hot standby in the consumer's slot is therefore a matter of placement: it is an ordinary follower that delivers by this rule. That is an argument; the model has no consumers.

| Wrong rule | Shortest trace |
| --- | --- |
| Deliver what is fsynced | The first write. |
| Deliver by index | The replica still has the previous owner's uncommitted entry at that index. |
| Use the highest commit index with the known manifest (`Holdings.CommitIndex`) | The index is the new owner's, and the manifest the old one's. |
| A new owner announces what it has adopted | Its manifest never becomes durable. |

The searches with delivery, and all walks, are listed in [the spare follower](spare-follower.md), with the omissions. One omission matters here: bids. An outbid claimant could learn a commit index
from a higher ballot and announce it with its own manifest. `ReportToFailover` prevents that today, and must keep doing so. The rule does not prove ownership, so reads that call `ConfirmOwnership` stay at the owner.

## Build plan

1. `dataplane/proxy`: serve a remote subscription from `steplog.LocalReplica`. At a gap, a trim or a silent follower, the reader returns to the owner. A spare or a new follower has gaps.
2. Acknowledgements and the retention of outputs stay with the owner, so the reader sends them there.
3. The commit index travels with the next write or notice. That adds at least one hop to a reader's latency; measure it.
4. `placement/followers.go`: offer the hot standby for the consumer's slot. The task's own standby stays a follower.

Plant the four wrong rules in `test/defects`, in `ReadLocalCommitted`, `NoteCommit` and the owner's notice. Their check is a test in which a follower keeps an uncommitted entry across a failover.
