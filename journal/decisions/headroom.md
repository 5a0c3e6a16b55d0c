# Placement by headroom

## Problem

Placement compared the rates of logs, and took all links for equal. In `unequal_links`, a mast with half the bandwidth kept a fifth of the roles, and the latency p99 was 16 s.
In `fleet_saturation`, the five masts were full at 450 results a second, because each result reached them 5.1 times, while the 13 tractors were half idle.

## Decision

A link shows its capacity only when it is full, and the echoes of `degradation` show that: their lag is 10 to 40 ms on a link with spare capacity, and 376 ms on the weak mast.
A node reports its rate then. Others report only a rate above that which they have carried without lag. A fleet with spare capacity therefore reports nothing.

- **A slower link** is one that is full while at most a third of the fleet is, and of which another has carried 1.08 times the rate without lag. Its roles count up to 2.5 times,
  and it gives up two of each kind in a round.
- **A busy link** has been full for 8 s, and half full since. It gets no optional role, and gives standbys to a nearly empty node.
- While most nodes that can run a last stage are busy, and most of the fleet is not, that stage has no second standby, and its third copy goes to another node.

## Results

Real processes, single runs on a shared host, with the reports on and off in the same binary. They precede the 8 s of a busy link.

| Scenario | Figure | Off | On | Target | Limit |
| --- | --- | --- | --- | --- | --- |
| `unequal_links`, 60 s, seeds 41 and 42 | Latency p99, s | 17.2, 4.7 | 3.9, 3.2 | 1.5 | 1.1 |
| `fleet_saturation`, 45 s, seed 41 | Latency p50 / p99, s | 20.8 / 56 | 5.2 / 45 | p99 of 2.5 | 960 results a second |
| `slow_radio`, seeds 41 and 42 | Failover p99, s | 3.9, 3.3 | 22.8, 7.3 | 6 | |

With the 8 s, `slow_radio` had a failover p99 of 17.3 and 4.7 s, and a latency p99 of 26 and 15 s, with both runs sharing two cores at 83%. The first is not traced. Five simulated seeds had a failover
p99 of 3.5 to 6.4 s with the reports and 4.6 to 7.2 s without, a latency p99 of 8.9 to 10.9 s against 8.0 to 9.7 s, and 5% more bytes. So that scenario pays a tenth of its latency for this.

In the simulator at 85% of the load of `fleet_saturation`, the latency p50 was 5.6 s before, 4.8 s with the weights alone, and 1.5 s with the third copy. `overload_failover` stayed
at a failover p99 of 33 to 46 s in every variant: all links are full there, and no placement adds capacity. `hot_pipeline` is bound by its source's uplink.

The rest of `unequal_links` is the reaction time. Two windows of a second, two reports, a round of the rebalancer and the copies take about 6 s, in which the weak mast builds a backlog of 3 s.

## What failed

| Version | Result |
| --- | --- |
| A full link sheds all kinds of roles down to the mean | In a uniform overload, owners moved with backlogs of many MiB, and one node received copies for 40 s. `slow_radio` sent a fifth more. |
| Capacities are compared with each other | When all links had slowed, the reports ranged from 12 to 80 KiB/s, because each rate is also limited by the peers. Tasks moved during the fault, and for 10 s after it. |
| A lag of 60 ms counts as full | Bursts cause that at three quarters of the capacity, so equal links seemed unequal. |
| Pending echoes count | A node whose peers had failed reported a capacity of 40 KiB/s. |
| A slower link sheds 16 roles in a round | On six nodes at 60% of their capacity, the copies filled all links for 20 s. |
| A link is busy as soon as it is full and was half full before | The row of `slow_radio` above: a failover filled the masts' links, and the third copies moved in the middle of it. |

## Cells and backhaul links

The surveyor of a cell pings its own cell and each linked one every second. A median of 20 ms above the surveyed round trip counts as full. The least of three samples missed
a full cell, because the transport drains the queue from time to time. These reports only inform the operator, and keep the nodes of that cell from blaming their own links.
