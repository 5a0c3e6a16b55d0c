# Degraded nodes

## Problem

A node with a hung or full disk, a weak link or a starved event loop still sends heartbeats, so it kept its roles.
`gray_failures` had a latency p99 of 24.5 s and a maximum of 41 s.

## First design

Each node compared its own lag with that of five to seven peers, and asked a voter for the status `degraded`. Placement
already moved every role of a node that is not up, so tasks, standbys, witnesses and votes needed almost no new code. SIGTERM
uses the same status.

| Option | Result |
| --- | --- |
| Mark the node down | Not built. It joins again at once, and its replicas are still the best source for repairs. |
| Send heartbeats outside the event loop | Not built. A stuck loop would then need a detector of its own; now it is an ordinary failure. It might prevent the false failovers below. |
| Read the lag from the transport's queues | Not built. An echo in the data class measures both links, loss and both inboxes, with the same code in the simulator. |
| Echoes, timed fsyncs and a CUSUM test | Chosen. |

## Failures on the way

Simulator, 24 nodes, faults of 20 s in runs of 25 s, one seed.

| Version | Result |
| --- | --- |
| A peer whose own queries were unanswered reported no lag, and only its current lag counted | All links slow: 553 moves. All CPUs slow: 934. Before the change, 6 and 19. |
| Peers report the upper median of all echoes, and the peak of their lag decays over seconds | 6 and 74 moves. But with four peers, two neighbors with slow links were never degraded. |
| The lower median, five peers, no probes while all are slow | Two hung disks degraded 14 nodes, with 434 moves. Probably each node that took over backlogs became the next outlier. |
| The upper median again, and no message lag counts for 20 s after a takeover | Two hung disks degrade two nodes, in four of four seeds. Chosen. The two changes were not measured separately. |

## Results of the first design

On the testbed, `gray_failures` has a p99 of 1.06 s, a maximum of 4.1 s and no false failover (one run, host at 65% of 32
cores). The first version had 1.00 and 3.1 s.

| Fault, in the simulator | p99; maximum before (s) | After |
| --- | --- | --- |
| Owner: hung disk | 19.1; 20.1 | 1.2; 2.4 |
| Owner: 40% loss | 2.4; 4.1 | 2.2; 3.4 |
| Owner: 500 kbit/s | 6.6; 8.1 | 3.9; 5.4 |
| A zone: hung disks | | 2.1; 3.4 |
| A zone: 500 kbit/s | | 3.9; 4.9 |
| Owner and standby: hung disks | | 3.2; 5.8 |
| Owner and standby: 500 kbit/s | | 7.3; 11.0 |
| Owner and standby: a quarter of their CPU | | 19.9; 21.2 |

With all disks hung, one of 24 nodes was degraded. With a quarter of the CPU on all nodes there were 10 false failovers, against none before.

## Second design: the peers vote

A node with a weak link or a starved loop had to receive its peers' replies before it could judge itself, and its clients
stayed until it had received its own status. Now it only sends a report. Each peer compares that with its own lag, and sends its
vote to three voters and to the node, which then tells its clients to leave. Logs read from a degraded replica last.

Simulator, 24 nodes, one fault of 20 s; the worst maximum latency in seconds, of two seeds before and three after. The simulated
clients also changed, to follow routes as the real ones do. The parts were not measured separately.

| Nodes | Slow CPU | 500 kbit/s | 40% loss | Hung disk |
| --- | --- | --- | --- | --- |
| Owner | 20.8 to 3.3 | 7.1 to 4.2 | 4.0 to 4.4 | 3.1 to 2.6 |
| Owner and standby | 21.8 to 9.0 | 29.3 to 11.2 | 17.0 to 7.9 | 9.0 to 8.8 |
| A zone | 8.0 to 7.8 | 18.4 to 4.8 | 9.4 to 4.3 | 4.4 to 4.3 |

### A busy node is not a sick one

With 30 MB of keyed state on ideal links of 5 Mbit/s, the node that sent the state was degraded. Its successor then needed the
state, and so on: 16 epochs in four minutes, without an end. `TestNodesThatCopyLargeStateAreNotDegraded` reproduces it.

| A lag is excused | Result |
| --- | --- |
| For 20 s after a takeover | The first design. A repair lasts longer, and its sender has taken over nothing. |
| For 20 s, while the node writes three quarters of its usual bytes | The failure above. A sender writes nothing. |
| While it transfers a third of the voting peer's peak rate, averaged over 1 s | Passes. The traffic from before a fault still counts: a zone at 500 kbit/s had a maximum of 23.7 s in one of three seeds. |
| The same, over 300 ms | 5.7 s, but the test fails. Probably the last echo is still late when a burst has ended. |
| The same, since the lag began | 7.1 s, and the test passes. Chosen; it needs no time limit. |

The cost is that a node whose link falls to half of what its peers have ever sent stays up, and is left to backpressure.

### The false failovers were a defect of the simulator

All came 5 to 7 s after the CPU limit had ended. Timers cost no waiting there, so their messages had charged up to 9 s of
work at the limited rate, and that rate stayed in force for it. Such a node answered nothing while the others were healthy, so
the verdicts were right. With the limit applied to pending work, one seed went from 4 false failovers and 38 moves to 0 and 4.
The probes were a wrong guess.

### Heartbeats stay on the event loop

Client keepalives are off the loop ([CPU overload](cpu-overload.md)). Heartbeats and probe replies are not. The inbox passes them first, and
yields to the timers every 20 ms. With every node at a quarter of its CPU, none of 14 simulated runs (three seeds, several commits) had a false failover. Timers do not wait
in the simulator, though, so that flatters the heartbeats. On the testbed, the variant `all` below had no verdict during that fault, but
the fleet was already overloaded by then. A version off the loop was not built, so there is no direct comparison.

A heartbeat that carried the lag would reach four observers, which are not the nodes that would take the work. A report goes to
those, and only while there is a lag. And a single node whose loop is too slow to send heartbeats should lose its tasks anyway.

## Results of the second design

The target is a p99 of 1.5 s and a maximum of 5 s. `scenarios/gray_variant.sh` puts six faults of 25 s on the nodes of one role. These
are single runs of 60 nodes; a testbed run had one VM of 8 cores, except the zone, which had two. The simulated runs precede the last row of the table above.

| Scenario | Simulator: p99; maximum (s) | Testbed | Host CPU | Worst fault on the testbed |
| --- | --- | --- | --- | --- |
| `gray_failures`, seed 13 | 0.87; 2.7 | 1.08; 3.4 | 62% | |
| Seed 14 | | 1.05; 2.9 | 64% | |
| Seed 15 | | 1.20; **5.1** | 86% | 40% loss |
| Owner | 0.83; 2.8 | 1.46; **9.3** | 81% | 40% loss |
| Follower | 0.82; 2.7 | **5.2; 10.9** | 81% | Slow CPU; the other five stay below 2.9 s. Not traced. |
| Gateway | 1.06; 3.9 | 1.32; 3.8 | 67% | |
| Voter | 0.83; 2.2 | 1.04; 4.7 | 65% | |
| Owner and standby | 1.01; 3.9 | **2.9; 15.8** | 75% | 40% loss |
| A zone | **28; 48** | **9.6; 18.0** | 70% | 500 kbit/s |

- **A zone** is ten nodes. On the testbed at 500 kbit/s, the last of them lost its tasks after 6 s; most were declared failed, not degraded. In the simulator,
  two healthy nodes that had taken over were degraded too. With 24 nodes and one fault per run, the maxima are 3.6 to 7.1 s.
- **24 nodes** have only five for the last stage, and a run with one fault has few other samples. A power cut of one of those five already has a p99 of 1.6 to 1.9 s,
  and of two a maximum of 4.9 to 7.0 s. Gray faults on one have maxima of 2.4 to 8.6 s, and on two 5.2 to 18.7 s.
- **All nodes slow**, 24 simulated nodes, six faults, three seeds: no false failover, and one node degraded in 18 runs; none in 18 more on a later commit. The
  other 3 to 14 moves of a run are about as many as rebalancing makes without a fault.
- **The variant `all` fails on the testbed.** It stops nearly all delivery for 150 of 215 s, and the backlog does not drain within the 60 s that follow. There
  were verdicts while all disks were full, 18 nodes were degraded from the end of the last fault on, and the host was saturated. The simulator degraded six during that drain.

### 40% loss

An echo of such a node lags by only 300 to 400 ms, so a peer with an ordinary lag of 60 to 100 ms did not vote in the runs above.

| A peer without loss votes if the lag exceeds its own, not four times its own | Result |
| --- | --- |
| Always | The worst maximum of two lossy nodes falls from 16.5 to 10.0 s. But nodes are degraded in 2 of 18 runs with all nodes slow. |
| **Only if its recent lag is below 50 ms** | The same gain, and none in 18. Testbed: owner 1.07 and 3.8 s; owner and standby 1.26 and 6.9 s. |

The second was chosen. The owner variant now meets the target; owner and standby still misses the maximum of 5 s. The other variants were not
run again. The change shifted the timing of one simulator seed, which exposed an [unrelated bug](slow-voters.md#timeouts-that-outlasted-an-overload).

A later transport repaired a lost echo so quickly that its lag at 40% loss was about the tolerated 100 ms. On 36 simulated seeds:

| Version | Lossy owners that stay up for 6 s | Runs with a degradation or a move when all nodes have the fault |
| --- | --- | --- |
| Unchanged | 3 | 0 |
| The lag of a lossy node counts twice | 0 | 3, of the lossy fault alone |
| Its tolerance is 30 ms | 0 | 2 |
| **The same, unless the episode's mean lag exceeds 200 ms** | 0 | 1: a slow link whose overflow looks like loss, as in [OTHER-38](../bugs/other-38-own-load-degrades-a-node.md) |

### Echoes overtake data

Since flows share a link in turn, an echo no longer waits behind a log's writes. An owner whose link had fallen to 120 kB/s used 89% of it, but its echoes lagged by only 30 to 60 ms.
The lag of a weakened link therefore includes the time for its unsent data. Of 24 such owners on eight simulated seeds, three stayed up for 30 s and four more for over 5 s; now the slowest is degraded after 3.4 s.

## Code that does not start on one node

| Option | Result |
| --- | --- |
| Record the failed nodes in the task's record | Not built. A failure that all nodes share for a minute would exclude them for good, and broken code would visit each. |
| Degrade the node | Not built. Its other tasks run well. |
| A planned move that completes only when its target has started the code | Chosen. It needs no new record, and keeps the rebalancer from moving the task back to that node, which is now the emptiest. |

A failover, a drain or the relief of an overloaded node can still choose such a node, from which the task then moves again.

## An owner that sends but does not hear

In a one-way partition the owner replaced its followers with the nodes that it still heard. The witnesses stored that
manifest, so the next owner waited for three unreachable nodes. An owner now replaces a follower that has only timed out
when most witnesses have answered recently. It also prefers candidates that have not timed out in the last 30 s.
