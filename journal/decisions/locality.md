# Placement by distance

## Problem

On a mesh of 12 cells, 92% of the owners were outside their producer's cell, and a log's copies were three random cells. The backhaul was full at half of the
load of `mesh_quarter`, although cells and links could carry 3.7 times that load. A prototype that was told the topology sustained 1.6. The product has to measure it.

## Decision

| What | How | Cost |
| --- | --- | --- |
| Round trips between cells | One node of each zone pings three nodes of every zone, and keeps the least of 15 minutes. The record changes only if a hop count does, or a round trip by a quarter. | 150 pings per zone, every 5 minutes. None if the transport's round trips are all alike. |
| A node's cell | One ping a second to its own cell. Six late answers start a scan of the adjacent cells. | 2 packets a second |
| A client's cell | `Locate` names the cell whose distances are most like the client's so far. On the grid that takes five nodes at most, usually three. | 5 calls and a handshake for each; 5 calls every 20 s |
| A pipeline's home | Gateways report published bytes by cell to the owner of the first task. A new home must cut the mean distance by 40%. | Nothing while the owner is the gateway |
| Moves | Each owner moves its own tasks, one a second, if that lowers conflicts + hops + load by more than the task's own load. | About 260 messages each |

A pipeline without a home is placed together in one cell, so only its publishes and results cross the mesh until its producers connect.
The four ratings are in `placement/search.go`; the rebalancer never adds a hop, and a move toward a home never adds load that the rebalancer would take back.

## Roofline

A payload byte needs 3.1 cell hops and 0.9 backhaul hops with two copies at home, which allows a load of 3.7; three cells allow 2.7, and random placement 1.05.
That counts bytes, one channel access for each message, and no acknowledgement. The fleet is bound by accesses instead. On 72 real nodes in six cells at load 1.5, with two adjacent cells:

| Airtime of the mean cell | Share |
| --- | --- |
| 2.64 million channel accesses in 41 s, or 75 for each input | 55% |
| 3.6 GiB, of which the logs are two thirds | 22% |
| Idle | 23% |

45% of all packets are below 300 bytes. The nodes' CPUs were 9% busy, and their own links 4%. So the limit of this transport is a load of about 1.9, and fewer
packets per message are the way beyond it, not another placement. The exception is a cell with more producers than the others, which keeps them all; see Open.

## Results

Single runs on real processes at `caa16e14`, on 12 cores of a shared host. `mesh_quarter` at full size and load 1.5 needs more cores than that, and was not run there.

| Scenario | Figure | Before (`cb45257d`) | After | Target |
| --- | --- | --- | --- | --- |
| Half of `mesh_quarter`: 72 nodes, six cells; load 1.5, 45 s, host at 88% | Sustained; mean and busiest cell; busiest link | | Yes; 84 and 87%; 71% | Yes |
| | Latency p50 / p99; failover p50 / p99, ms | | 336 / 1,730; 775 / 2,100 | |
| `mesh_quarter`, load 1.0, 60 s, host at 90% | Sustained; mean cell; busiest link | No, by the prototype's simulation | Yes; 63%; 58% | |
| | Latency p50 / p99, ms | | 386 / 1,558 | 300 / 700 |
| | Failover p50 / p99, ms | | 722 / 1,360 | 550 / 900 |
| `mesh_faults`, seeds 31 and 901 | The cut link: `goodput_ratio`; latency p50, ms | 0.39; 2,917 | 1.00; 264 | 0.9; 2,500 |
| | False failovers; moves for degradation | 0; 45 | 1; 0 | 6 |
| | The lost zone: failover p50 / p99, s | 1.4 / 3.1 | **2.6 / 4.6** | p99 of 2 |
| | Latency p50 / p99 of the whole run, ms | 621 / 5,721 | 270 / 1,117 | |
| | Mean cell; mean link | 56%; 48% | 41%; 14% | |

**In the simulator, the full size did not sustain load 1.5 in its first 45 s.** 81% of the owners were at home after the warmup, and 87% 15 s later. Most cells were full, and the latency p99 was 23 s.
Whether it catches up within the scenario's 4.5 minutes is not known. The remaining tasks also moved slowly once the load had ended. By reading, a move whose proposal times out under the overload leaves
its mark in the task's record, which keeps its owner from another attempt for a minute (`mayBeMoving` in `homer.startNextChange`).

The two hosts at 88 and 90% lengthen those timings. Where the time of the lost zone goes, as the median of each phase:

| Phase, ms | Suspicion | Verdict | Consensus | Notice | Replay | Commit | Delivery | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 230 | 265 | 602 | 75 | 114 | 118 | 116 | 1,356 |
| After | 224 | 236 | 191 | 122 | 495 | 269 | 76 | 2,567 |

The medians do not add up, because all stages of a pipeline now fail together, and each waits for the one before it. The last tasks are the last stages.

## The two replica rules

Commit 04e44e46 adds "three adjacent cells" behind `FURROW_THREE_CELLS`, and cc422c5f removes it. Its stages alternate between the home and two adjacent cells.
Simulator, 72 nodes in six cells, no churn, before the simulator ran the real transport:

| | Two copies at home | Three adjacent cells |
| --- | --- | --- |
| Load 1.0: latency p50 / p99, ms; mean cell; mean link | 226 / 381; 55%; 23% | 436 / 3,389; 77%; 56% |
| Load 1.5: the same | 253 / 1,949; 82%; 38% | 6,585 / 27,280: overloaded |
| A lost zone at load 0.4: failover p50, s, three seeds | 3.0, 2.8, 2.6 | 2.1, 1.8, 2.5 |
| The same, p99 | 5.6, 4.6, 3.6 | 6.6, 4.0, 4.2 |
| Tasks without a copy when a zone and one more node are lost, by count | 0.76 of 1,200 | 0 |

Two copies at home carry half as much again, with the same tail. Their cost is the last row: those tasks wait until either returns. The promise covers the zone alone.

## The start is the hard case

The testbed's producers connect within 10 s, and then 1,100 tasks have to move. In the simulator, 72 nodes at load 0.3 unless stated:

| Version | Result |
| --- | --- |
| Four moves at a time on each node, each step a `Submit` | All cells full for 15 s. A move took 210 consensus messages, 165 for dissemination and 210 for its log. Clients that measured meanwhile gave 6 to 18% of the pipelines a wrong home. |
| `ProposeDeferred`: one voter batches for a failure timeout. One move a second. Spoiled samples give no cell. | About 45 control messages for a move. Cells at 65% for 10 s, and no wrong home. |
| The same on real nodes at load 1.5 | The clients could not measure the full cells, so it took 75 s, with a latency p99 of 25 s. |
| A producer finds and announces its cell when it is created | 10 s, and a p99 of 0.9 s after the warmup. |

Wrong guess: that a full cell should slow the moves to a third. Under an overload that the placement causes, the sum of the backlog is least if they end early. It is now a half.

Two owners of one pipeline saw the same loads, chose the same node, and one of them then left its home again. Each now first plans the tasks before its own.
Two nodes that had roamed together kept answering each other in time, so neither scanned. A node now stays with a reference whose answer was late.

## The loss of a zone

All 100 tasks of a cell fail over into its adjacent cells, and their airtime decides: with ten times the channels the p99 was 1.07 s instead of 4.4, and with ten times the backhaul no less.
In the first 1.5 s those cells carry the detector's reports, 22 messages for each claim and for each manifest, two uncommitted tails, and up to 190 KiB of inputs for each replay.

| Change; a corner zone at load 0.4 | Simulator, six cells: p99, s | Real, 12 cells: p50 / p99, s | Mean link |
| --- | --- | --- | --- |
| Standbys in the linked cells, witnesses near the home | 9.2, 8.6 | | |
| At most two witnesses in a cell. With three, its loss forced the replacement of their sets at once. | 5.5, 6.2 | 4.7 / 7.2 | 14% |
| Standbys over the nearest four cells (**chosen**) | 3.5, 4.4, with the next row | 2.9 / 5.2 | 18% |
| Repairs of logs with one copy wait for the takeovers too (**chosen**) | 5.0, 6.2, without the row above | 2.7 / 4.2 | |
| The nearest six cells instead of four | | 2.2 / 3.7 | 21% |
| All standbys of a pipeline in one cell, so that replays need no backhaul | 5.6, 4.8, 5.6 against 5.2, 4.4, 4.2, on an earlier commit | | |

Random placement took 1.4 / 3.1 s, because eleven cells shared the work. Each wider spread is paid in backhaul at all times: in six cells at load 1.5, four instead of two raised the busiest link from 57 to 92%.

## Degradations on a shared cell

A burst on a cell or link delayed a node's echoes, and its peers in other cells voted for it: 45 to 200 moves in a run of `mesh_faults`. Now only nodes of its own cell vote on a lag
that is not the disk's. The cost is that a whole cell with slow CPUs or radios is not degraded.

## Open

[Full cells](full-cells.md) has the later changes and figures.

- A full cell gives no pipeline to an emptier neighbor. With the uneven rates of `mesh_quarter` that might gain a tenth.
- The Python client does not search for its cell. It counts as being in that of its node.
- If most nodes of a cell roam together, they keep its name until the next survey merges the two cells.
- Consumers do not count toward the home.
