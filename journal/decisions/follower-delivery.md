# Delivery from a follower

Status: built in a simpler form, [below](#what-was-built), which needs no new rule. The rule that follows is only modeled, in `internal/testing/logmodel/replication`, with the invariant *committed-delivery*.

## Problem

An owner's uplink carries each result to its followers and again to its readers. A follower could serve readers instead, and a consumer's hot standby could take the consumer's place as a follower, and forward to its owner.

## The rule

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

## What was built

The subscription stays with the owner. While its uplink is full, it sends a delivery's references to the last follower of its chain, which replaces them by the messages and passes the delivery on
(`proxy/follower_delivery.go`). The owner decides what is committed, and a reference names an entry by index and creating epoch, as it does for a reader that is a follower. So none of the wrong rules can occur,
the follower keeps no state, and credit, acknowledgements and retention are unchanged. It costs one hop, as the announcement of the commit index would.

A source with eight readers rose from 220 to 320 results a second, and to 385 once its large records stayed in the chain; its link carries 560. Standbys are served directly: the follower is often their owner, whose
failure would lose the inputs that the takeover needs.
