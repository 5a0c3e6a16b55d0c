# Degraded nodes

## Problem

A node with a hung or full disk, a weak link or a starved event loop still sends heartbeats, so it kept its roles.
`gray_failures` had a latency p99 of 24.5 s and a maximum of 41 s.

## Design

Each node compares its own lag with that of five to seven peers, and asks a voter for the status `degraded`. Placement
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

## Results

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

Both nodes of the last case are degraded; why its tasks still stall is not known. With all disks hung, one of 24 nodes was
degraded. With a quarter of the CPU on all nodes none was, but there were 10 false failovers, against none before. Other changes lie
between those runs, and the cause was not isolated; the probes are a suspect.

## An owner that sends but does not hear

In a one-way partition the owner replaced its followers with the nodes that it still heard. The witnesses stored that
manifest, so the next owner waited for three unreachable nodes. An owner now replaces a follower that has only timed out
when most witnesses have answered recently. It also prefers candidates that have not timed out in the last 30 s.
