# Dissemination of the control state

## Problem

600 nodes must follow a log that has no total order, while parents leave every few seconds. A node that is wrongly Down
must learn it within a second, and a new task owner must not wait for the tree.

## Decisions

**One view, any source.** A position is a configuration epoch and a set of instances. Executed sets are closed under
conflict order, and so are their unions, so a view can mix entries from consensus, its parent and any other peer. Voters,
learners, restarted nodes and forced recovery use one catch-up path. Sending changed records instead of commands was
rejected without being built: it needs tombstones, and a second path for the deduplication history.

**Snapshots never take a view backwards.** One is installed only if it covers the view. Re-applying the view's extra
entries on top was rejected: the sender is behind only for a round trip.

**Levels by hash.** A tree by rank in the member list changes most parents at each join. A node's level follows from the
hash of its name, and it keeps any parent one level up. "Connected to a majority" propagates only downwards, so a cycle of
temporary parents cannot sustain it.

**Polls, twice a second.** They detect a dead parent and a lost last message, and carry addresses. Voters poll each other
(at most 14 each), which is how a removed voter learns that it is one. A node whose parent answers, but has no quorum,
polls candidates that need a handshake only every 2 s: during a quorum loss the whole fleet searches.

**Every node stores its view.** Deviation: only addresses were required. The stored view supplies them, lets a forced
recovery start from any survivor, and gives submissions their third fsynced copy when the quorum is two.

**Pushed assignments are overlays.** Readers see the newer record; operations and snapshots do not. Pipelines are not
pushed, because a delayed push could restore a deleted one. So only the first placement of a task can wait for the tree.

## Numbers

Simulator, 20 ms per hop, no loss, payload bytes only (`TestTreeReachesFleetWithBoundedFanout`, and once with its
constants raised):

| Nodes, voters | Idle messages/s per node | Idle bytes/s per node | Largest fanout |
| --- | --- | --- | --- |
| 200, 5 | 4.3 | 168 | 12 |
| 600, 15 | 5.3 | 207 | 16 |

In both, a command is on all nodes within 100 ms of its execution, and within 1.5 s when every inner learner crashes at once.

## Bugs found

- Wrong guess: that random choice balances the tree. One node had 30 children at a mean of 8, because nothing made
  a child leave a working parent. A parent now reports `is_full` to children beyond 16; the same run then gave 12.

## A lag that sustained itself

`dropout` [failed on saturated hosts](many-machines.md#too-few-machines) at `a5a7d9a`, and did not recover when their CPU use fell to 51%.
The voters' uplinks stayed full: the control plane sent 7.4 GiB instead of 0.8, the median assignment took 31 s to reach its owner,
and no submission was accepted. Reading the code showed two feedback loops:

- A lagging child fetched the entries that its parent had already queued, and got them again.
- A node sees the outcome of its proposal through the tree. When that took over 3 s, it proposed its witnesses again under a new id.
  For 600 nodes we estimate 70 to 300 kB/s of commands, each sent to 16 children.

A parent now ignores such a fetch while messages to the child are queued, until the child has made no progress for 5 s. Load reports and
repeated witness proposals keep their id for 30 s. In `TestRetriesOfAWholeFleetDoNotOverloadTheTree`, 100 nodes propose at once on links of 1 Mbit/s:

| Variant | Time until all views agree |
| --- | --- |
| Neither change, or either alone | Over 60 s |
| Both | 13.7 s |
| Both, and voters defer such proposals while their children have a backlog (the parent of `92e57d6`, removed) | 13.1 s |

A parent answers at once after the network has dropped a broadcast, or after it has installed a snapshot. [Slow voters](slow-voters.md) has runs with real processes.

## Batches of routine entries

Load reports and witness changes are most of the commands, and no failover waits for them. A voter now broadcasts them at most every 250 ms.
We estimated that this halves the control messages at 600 nodes, which was not measured. With 300 nodes they [fell by 20%](baseline.md#the-same-comparison-at-3030af7), together with the other changes up to `3030af7`.

## Limit

A node that knows no live address, neither a join address nor any member's, cannot return. The cluster does not poll
removed nodes.
