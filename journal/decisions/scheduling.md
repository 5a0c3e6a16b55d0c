# Who schedules, and when

## Problem

No node leads, yet a failover should be one command, proposed at once, and a dropout of 50 nodes must not make every
node propose every change.

## Decision

Only voters act, in a rendezvous order per event. This deviates from the starting design, in which every node
schedules: a non-voter needs one more hop to propose, and can commit nothing when the voters cannot. It also leaves
585 of 600 nodes with no work per task. Any node can become a voter.

The backoff has two lengths. A later decider reaches its verdict about 50 ms after the one before it. If no notice of
that one's verdict has arrived, it proposes at once; otherwise it waits six round trips for the command. With a single
long backoff, every failover whose first decider had also failed (8% in a 50-node dropout) would pay all of it.

There are no retries. A sweep every 2 s, in which each voter reviews its share of the pipelines, finds what is left.
After a proposal times out, a voter proposes only verdicts until it has seen a quorum again.

## Numbers

On real consensus in the simulator (12 nodes, 40 ms round trip plus jitter, 1% loss, 12 seeds), the standby sees its
assignment 457 ms after the crash at the median, and 478 ms at most. After a power cut of all 12 nodes, each task was
assigned exactly once, within 3.0-3.7 s of the last start (5 seeds). Of that, 2 s is a deliberate wait: until the joins
arrive, the records name incarnations that have ended, and failovers would choose them.

50 of 600 nodes disconnect, with 5,000 tasks and fades (`go test ./internal/node/controlplane/scheduler -run Case19 -v
-dropout-pipelines 1000`). Consensus is replaced by a fixed 60 ms delay here, so conflicts cost nothing.

| Round | Tasks moved | Assigned, p50 / p99 | Proposals | Assign operations | Detector messages per node and second |
| --- | --- | --- | --- | --- | --- |
| 50 random nodes | 433 | 460 / 550 ms | 87 | 473 | 52 |
| The same 50 again | 0 | | 52 | 0 | 50 |
| 50 others | 433 | 450 / 560 ms | 81 | 456 | 51 |

A run with 1,000 tasks had a p99 of 840 ms in one round. A task whose standby failed too is assigned twice, because a
decider does not know of the other deciders' suspects. Telling all voters of every suspicion would avoid that, at the
price of traffic for every fade; the second assignment is cheap enough.

## A race that was not harmless

Wrong guess: that every lost race fails its compare-and-swap. Assignments of different tasks do not conflict, so
concurrent voters gave away the same cpu, and a node with room for two tasks got three. Now all pipelines that wait
for capacity share one order of voters, and a voter counts its own proposals in flight. Concurrent failovers can still
overcommit a node. The sweep then moves a task as soon as another node has room. It does not unassign the task,
because a log without an owner is not repaired.

## Removal

A member is removed after two minutes of being Down. The value is a judgement, not a measurement. A log whose other
replicas have all restarted waits for an absent replica until its removal, so a longer time favors safety against
rolled-back disks, and a shorter one a quicker restart when a node never returns.

## When a move may finish

A move made its target the standby, and the owner 3 s later. With 6 MiB of state that stopped a task for 8 s in `heavy_tasks`. A longer constant would
slow every small move, so the mover now asks the target whether it has the log, the cached inputs and a started instance.

A test of this exposed an older defect. The sweep replaces a standby in the owner's zone within 2 s, so a move within a zone never had a warm target.

- First attempt: the sweep tolerates any such standby for a minute. After a zone returned, standbys then stayed in their owners' zone for 70 s instead of 5.
  A target that never became ready caused 558 standby changes in 15 minutes.
- Kept: the task record marks the target of a move, and an unready target gets no optional move for 10 minutes. The figures are now 5 s and 4 changes.

The slowest failovers of `heavy_tasks` were 845 ms (seed 505) and 1,205 ms (seed 10) at `201059b`, and 4,797 ms (seed 505) at `3030af7`. No move caused that sample.
Its owner failed 5 s after another mast, and the restore took 3.9 s; probably the new standby was still copying the state.

## Concurrent moves

The mark in the task record is a random id, so that a retried move gets a deadline of its own. Optional moves skip a marked task, and therefore
no longer supersede an operator's move. A task whose target did not become ready gets no optional move for an hour: it had been chosen again
after each penalty of the node, which stayed empty.

Wrong guess: that the marks make the rebalancer's own list of moves redundant. With the marks alone, in the simulated fleet:

| Case | Own list | Marks alone |
| --- | --- | --- |
| Relief of a node with 60 tasks, when the rebalancing voter crashes meanwhile | 11-13 s | 71-73 s |
| The same, when the quorum is absent for 1 s | 13-15 s | 66-68 s |
| Moves started for three tasks, when a commit takes 2.4 s | 3 | 5 |

A mark outlasts an abandoned move by a minute, and is absent until it commits. Both structures stay, and the relief of an overloaded node ignores marks.
