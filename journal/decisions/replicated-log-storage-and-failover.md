# Replicated log: storage by content, and failover in two rounds

## Problem

The model-checked failover has four sequential steps: fence the witnesses, fence a replica, copy the tail, write the
manifest. The first append is a fifth. At 40 ms round trip and 10 ms fsync that is about 250 ms of a 700 ms budget, of
which detection takes 400. The model also stores entries by `(segment, index)`, so the two surviving replicas would write
the uncommitted tail again at each follower replacement.

## Options

1. Keep `(segment, index)`, speculate with a draft manifest, and redo the copy under a new version if the witnesses
   report another last segment. Not built. Followers would hold drafts whose epochs can be wrong, and a standby that
   prefetches from one would read entries that never committed.
2. Store entries by `(task, creating epoch, index)`. One owner per epoch never reuses an index, so the key names the
   content. A follower acknowledges with the ranges that it holds.

## Decision

Option 2. Speculation then needs no validation: it only sends entries early, and every later step compares the
followers' ranges with the manifest that the witnesses reported. Appends, tail copy and repair are one message. Writes
may arrive in any order, which urgent datagrams do. Repair sends only what a node lacks, and entries that outlive a
corrupt disk are still usable.

Simulated, 40 ms round trip, 10 ms fsync, no loss, from `Open` (the tests assert these):

| Case | Time |
| --- | --- |
| Standby with a replica, until its first new append commits | 100 ms |
| The same with its preferred follower and three other nodes silent, until open | at most 210 ms |
| A node without a replica, until open | at most 250 ms |

`BenchmarkAppend`, 4 KiB entries in batches of 32, all three replicas and the simulator on one core of a shared machine:
24 µs and 14 allocations per entry (36 µs while the machine was loaded). The simulator makes about half of the
allocations; decoding makes one per follower.

## Deviations from the starting design

None of these is model-checked; the simulation covers them.

| Deviation | Reason |
| --- | --- |
| Entries are keyed by creating epoch, and accepted out of order. | Above. Adoption still takes only contiguous entries. |
| The replica fence is not fsynced before the reply. | Only a restart loses it, and a restarted replica refuses the old replica set anyway. |
| Repair merges a segment into the last one. | A repaired manifest has one segment. It carries a commit index in place of the segment's start. |
| No follower is replaced while the first manifest is in flight. | The model repeats steps 3 and 4. That round depends only on witnesses, so waiting is as fast. |
| A slow candidate gets a spare beside it. | Replacing it would restart the round just before a late answer arrives. |
| After a timeout, only a node that has just answered may become a follower. | The first plan was a timed exclusion list. On paper, short exclusions cycle among the same unreachable nodes in a partition, and long ones make an isolated owner dial the whole cluster. The witnesses are probed as candidates, since most of them must be reachable anyway. |
