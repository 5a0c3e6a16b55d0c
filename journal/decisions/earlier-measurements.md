# Earlier measurements

Figures that later runs have replaced in [Performance](../../docs/performance.md), and the details of runs that it only summarizes. The method is the one of that page,
on 8-core AMD EPYC VMs on shared hosts; scenarios with 60 nodes used one of them. **Bold** marks a miss of the target of that time.

## `field_peak`

| Commit `279e66f`; no promise broken | Target | Seed 3 | Seed 33 | Seed 34 |
| --- | --- | --- | --- | --- |
| Failover p50, ms | 700 | 666 | 669 | 662 |
| Failover p99, ms | 1,000 | 883 | 907 | 876 |
| Slowest failover, ms | | 1,576 | 2,819 | 1,178 |
| Failovers; node losses | | 1,018; 124 | 1,059; 123 | 1,072; 127 |
| False failovers; fades | 1% of fades, 10% of losses | 1; 2,706 | 0; 2,634 | 0; 2,613 |
| Unavailable tasks; ms without a quorum | 5; 0 | 0; 0 | 0; 0 | 0; 0 |
| Latency p99, ms | 2,000 | 1,103 | 1,107 | 1,089 |
| Catch-up p99, ms | 3,000 | 2,976 | 2,886 | **3,070** |
| Slowest catch-up, s | | 4.3 | 90 | 66 |
| Repair p99, ms | 10,000 | 3,716 | 3,630 | 3,609 |
| Radio amplification | 4 | 3.70 | 3.69 | 3.69 |
| Largest RSS, MiB | 64 | 61 | 59 | 59 |
| Cores of all nodes; busiest host | | 55; 70% | 55; 75% | 55; 75% |

One run of an earlier form of `1fd072c` (seed 9205, 24 workers, hosts 65 to 92% busy) kept every promise. Its failover p50 was 661 ms and its
p99 **1,063 ms**, with 10 false failovers in 110 losses, a catch-up p99 of **7,973 ms**, **107 MiB** of RSS and 73 cores. Nodes
[need more CPU than before](#against-the-baseline), so these hosts were too busy to show the failover time of the protocol.

Other commits have run on enough cores only [at half this size](#against-the-baseline). On one saturated 32-core machine, `dropout` with
600 nodes and a reduced input rate [keeps its promises](slow-voters.md), with a failover p99 of **15 to 36 s**.
At the full rate on [too few machines](many-machines.md#too-few-machines), it **failed** at `a5a7d9a` and has not passed since.

| Phase of a failover | Median in seed 3, ms | Lower bound, ms |
| --- | --- | --- |
| Suspicion and verdict, which must outlast a fade | 389 | 385 |
| Consensus on the assignment | 90 | 65 |
| Notice to the new owner | 31 | 25 |
| Fence, restore and replay, which overlap the phases above | 3 | 0 |
| Manifest and first commit | 98 | 65 |
| Delivery | 34 | 25 |

The [bounds](failover-time.md) add up to 565 ms, and fades during a failover put the p99 above 800 ms. The slowest
samples coincide with a second loss. If that was the standby, the new owner has to fetch its checkpoint.

The catch-up target has no margin, and the stricter aims are missed:

| Aim | Limit | What was tried |
| --- | --- | --- |
| Latency p99 of 1 s | Five commits in sequence, each on the slower of two lossy links, and one fade. | [Transport](transport-sealed-packets.md) |
| Catch-up p99 of 3 s, or 2 s | The median is 1.1 s. A sample ends only after 2 s without a result later than 1 s, and on a busy pipeline any further fade causes one. The maxima were not traced. | [Failover time](failover-time.md#what-is-left-of-catch-up) |
| Repair p99 of 2 s | The new owner's uplink carries both its backlog and the repairs, which start after the failover. | [Radio load](radio-load.md) |
| Amplification of 2.8 | Bytes per payload byte: log 2.39 (bound 2), client traffic 0.46, headers and resends 0.39, delivery 0.37. | [Checkpoint interval](radio-load.md#checkpoint-bytes-against-replay-time) |
| RSS of 40 MiB | The executable and the runtime take 26 MiB. | [Memory](node-memory.md) |
| 24 cores | About 800 wakeups per node and second. The bytes alone need 2 cores. | [CPU](cpu-per-message.md) |

## Against the baseline

`field_half` with `--reduce-wakeups` on one 32-core machine; medians of [three alternating runs](baseline.md).

| Commit | Failover p50 / p99, ms | Range of that p99 | Catch-up p99, ms | Repair p99, ms | Amplification | RSS, MiB | Cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `baseline`; two runs, because one broke a promise | 826 / 1,554 | 1,516-1,592 | 6,145 | 3,590 | 3.93 | 86 | 20.8 |
| `3030af7` | 649 / 928 | 898-988 | **3,114** | 3,672 | 3.77 | 58 | 15.6 |
| `53e6b59`, alternately with the next row | 643 / 881 | 875-929 | 2,802 | 3,735 | 3.74 | 58 | 14 |
| `1fd072c` | **597 / 827** | 805-902 | 2,942 | 4,400 | 3.78 | **72** | **18** |

## `keyed_state`

`keyed_state` has four tasks with 128 MiB each on 24 nodes, and loses an owner every minute. Up to two runs shared one machine.
The targets are 1 s for the slowest failover and 96 MiB of RSS. No run had a violation.

| Seed | Failover, median / slowest, ms | Largest RSS, MiB | Radio amplification | False failovers |
| --- | --- | --- | --- | --- |
| 16 | 558 / 629 | 55 | 4.17 | 0 |
| 17 | 581 / 658 | 57 | 4.53 | 2 |
| 18 | 553 / 611 | 58 | 3.97 | 0 |

## Other scenarios

Commit `279e66f` unless stated; the first two rows have three seeds of later commits. No run had a violation.

| Scenario | Target | Result | Cause of the miss |
| --- | --- | --- | --- |
| `large_state` | Slowest failover of 1 s | 740, 646 and 698 ms. A new standby is hot after 12 to 78 s, so another loss of the same task 60 s later can still miss. | |
| `field_small` | p99 of 1 s | **1,089**, 955 and **1,367 ms**. On a seed that saturates the masts, **2,932 ms**. | The three slowest samples decide it, and mostly overlap another loss or a return. |
| `quorum_loss`; seed 7 at `3030af7` | Refusal in 5 s; acceptance in 5 s; delivery in 15 s | At most 2.2 s; at most 0.9 s, but **5.1 s** after the power cut; 13.0 s | Sixty starting processes and their handshakes saturate the 8 cores, so the figures follow the host: earlier commits took up to 7.0 and 31 s. With 30 nodes, acceptance takes 2.2 s. |
| `small_disks` at `6bbcbf8` | Within limits; nothing dropped; catches up | At most 30 of 32 MiB. The backlog drains in about 170 s of the 190 allowed. While the disks are full, a repair takes up to 142 s. | The drones' downlinks are full, so the margin is small. |
| `degraded_radio` at `6bbcbf8` | p99 of 5 s; 2% false failovers | **6.3 s**, with a median of 2.4 s; one in 300 fades. The latency p99 is 8.7 s. Three seeds at `92e57d6` had 4.6, **5.5 and 5.8 s**. | The verdict takes 1.1 s. A loss costs each later round 0.3 s, a fade up to 0.6 s, and backlogs queue on the masts' links. |

On three 8-core VMs, `overload` had a `goodput_ratio` of 0.05 with all CPUs limited and 1.33 in the burst,
and two false failovers. It broke no promise. `small_disks` drains its backlog with only 4 s to spare on two such VMs, with a slowest
repair of 20.6 s, and earlier runs missed the deadline. [The journal](overload.md) has all runs.

[Testbed findings](testbed-findings.md), [Failover time](failover-time.md) and
[Draining a backlog](backlog-drain.md) list what was tried for these misses. On a host with too few cores, a run can
[miss its delivery deadline](failure-detection.md#nodes-that-lack-cpu-time).

At `70d80b7`, an idle node of nine on loopback used 6-7% of a core and sent 2 kB/s.

## Before local verdicts and placement by distance

On a 32-core AMD EPYC VM, with seeds 801 to 803 unless stated.

### Failover

`field_half`: 300 nodes under load and churn, with `--reduce-wakeups --duration 90s` on the whole machine. Seeds 701 to 703 alternated between the two commits, and none had a false failover.

| | Target | `5b9c393a` | The last release, `bbb3013` |
| --- | --- | --- | --- |
| Failover p50, ms | No worse | **623, 638, 642** | 622, 624, 634 |
| Failover p99, ms | No worse | 864, 835, 921 | 906, 890, 897 |
| Latency p50, ms | 630 | 594, 599, 601 | 585, 592, 587 |
| Latency p99, ms | 1,150 | 1,041, 1,059, 1,037 | 1,033, 1,024, 1,042 |
| Repair p99, ms | 6,000 | 5,046, 4,350, 4,522 | 4,786, 4,201, 4,928 |
| Radio amplification | | 3.76, 3.78, 3.77 | 3.79, 3.82, 3.81 |
| Largest RSS, MiB | 96 | 71, 75, 75 | 69, 72, 70 |
| CPU time of all nodes, s | 75% of the release | **1,853, 1,936, 1,926** | 1,706, 1,830, 1,721 |

The median failover is 1 to 14 ms slower than in the release, and nodes use 6 to 12% more CPU time. Neither was traced.

### Scarce radios and CPUs

| Scenario; commit; cores | Figure | Target | Result |
| --- | --- | --- | --- |
| `narrowband`; `759ac599`; 3, 3, 2 | Delivery complete after the load, s | 5 | 1.5, **7.5**, 2.4 |
| | Failover p50, s | 3.5 | 3.3, 3.4, 3.1 |
| | Failover p99, s | 6 | 4.7, **9.4, 9.3** |
| | Latency p50, s | 1.5 | 1.2, 1.3, 1.3 |
| | Latency p99, s | 7 | 5.5, **7.4**, 5.5 |
| | Radio amplification | 18 | **19.0, 19.9, 21.2** |
| | Packets per node and second | 100 | **114, 113, 129** |
| `mesh_faults`; `653b3759`; 12 | The cut link: `goodput_ratio` | 0.4 | 0.46, 0.41, 0.42 |
| | The cut link: latency p50, s | 2.5 | **2.7, 2.8**, 2.4 |
| | The lost zone: failover p99, s | 2 | **3.3, 2.3, 3.3** |
| `scarce_cpu`; `653b3759`; 8 | Failover p99, s | 5 | 4.0, 4.0, **24.3** |
| | `goodput_ratio` | 0.6 | 0.89, 0.81, 0.95 |
| | Latency p50, s | 1 | 0.71, 0.67, 0.61 |
| `disk_stalls`; `653b3759`; 3 | Latency p99, s | 3 | **4.0, 3.3, 3.5** |
| | Moves | 20 | 20, 7, 19 |
| `overload`; `029a2222`; 8 | `goodput_ratio` with all CPUs limited | 0.3 | 0.43, **0.28**, 0.42 |
| `degraded_radio`; `759ac599`; 8 | Failover p99, s | 3.5 | **3.6, 3.9, 5.2**; the release has 4.1, 3.9, 7.3 |
| | Latency p99, s | | 8.7, 18.2, 22.9; the release has 7.9, 9.7, 9.1 |
| `gray_variant.sh all`; `029a2222`; 8 | Margin to the delivery deadline, s | 30 | **28**, 32, 38 |

At `653b3759`, the first two seeds had 7 to 14% of steal time; all other runs had at most 6%. The journal has [the other runs, and where the time goes](scarcity-time-breakdown.md#after-three-seeds).

| Miss | Cause |
| --- | --- |
| `narrowband` | The p99 is the slowest of 27 to 47 failovers. Both slow ones were near two or three other faults; the next slowest took 6.0 and 5.8 s. The testbed's own submissions are [a quarter of the packets](../../docs/radio.md#example). The late delivery was not traced. |
| `mesh_faults` | Routes take 2 s to avoid the cut, and the busiest backhaul link averages about 80%. Degradation also moves 97 to 200 tasks in a run, after the roams. The clients of these runs [moved less often](client-scarcity.md#a-failed-route) than the present ones. |
| `scarce_cpu` | In that run, four other tasks were unavailable while the ten nodes were down for 20 s. The slow sample waited for its delivery, probably behind one of them: every first commit came within 3.1 s. |
| `disk_stalls` | Some messages [meet two or three stalls](control-plane-scarcity.md#disk-stalls) on their way through four stages. |
| `degraded_radio` | Each lost packet costs a round 0.3 s, and a fade up to 0.6 s. The latency p99 is twice that of the release in two of three runs, which was not traced. |
| `overload`, `gray_variant.sh all` | Not traced. |

### Further scenarios

| Scenario; commit; cores | Target | Result |
| --- | --- | --- |
| `field_small`; `653b3759`; 6 | Failover p99 of 1 s | **1,211, 1,499, 1,007 ms**, with medians of 672, 695, 659. The first two runs had 10% of steal time. |
| `gray_failures`; `029a2222`; 7 | Latency p99 of 1.5 s, and a maximum of 6 s | 1.08, 1.12, 1.10 s; 5.1, 3.5, 3.5 s |
| `large_state`; `759ac599`; 3 | Slowest failover of 1 s | 731, 690, 768 ms. A second loss of a task before its [new standby](hot-standby.md) is hot takes longer. |
| `quorum_loss`; `029a2222`, and seed 804 at `759ac599`; 9 | Refusal in 5 s; acceptance in 5 s; delivery in 15 s | At most 2.3 s; 4.0 s; 12.0 s |
| `out_of_range`; `759ac599`; 4; two seeds | Every spooled message arrives | Passes |
| `small_disks`; `759ac599`; 6; one seed | Within the disk limit; delivery within 60 s of the end of the load | At most 30 of 32 MiB. **Fails: 63.5 s**, so 639 messages were late; none was lost. Draining the backlog [fills the drones' downlinks](backlog-drain.md), and earlier versions also had seconds to spare or missed. |

At `bbb3013` or before, `double_loss` had a failover p99 of **1,231, 1,139 and 1,608 ms**.

### Whole simulated nodes

**10,000 nodes** were not run: each simulated node holds the whole control state, so the simulator needs 20 GiB for 2,500.
`go test ./internal/testing/simulator -run XXX -bench Membership -benchtime 1x -nodes N` measures an idle cluster under churn:

| Nodes | 200 | 600 | 1,250 | 2,500 |
| --- | --- | --- | --- | --- |
| Sent by the median / busiest node, kbit/s | 23 / 135 | 23 / 205 | 23 / 318 | 24 / 518 |

That extrapolates to under 2 Mbit/s at 10,000 nodes. We expect the memory budget to break first, because every node stores all
pipeline and task records: 4.6 MiB at 600 nodes, so about 77 MiB at 10,000.

## Runs without a row

- At `c356eb06`, `large_state` ran twice on two cores of a busy machine, and its nodes used 1.85 of them. The slowest failovers took 54 and 59 s, the latency p99 was 156 and 190 s, and a time limit ended both runs
  with no violation until then. We attribute that to the CPUs, but only the first two of the six faults were repeated on four cores, where the nodes used 2.1.
- At `5951c700`, a time limit ended three runs of `small_messages` after 7 to 13 s of the 30. Their amplification was 5.3 to 6.0, against a target of 4.
- One run of `scarce_cpu` with seed 25, during the work on the [event loop](reactor.md), had a slowest failover of 30 s. It was not traced.

## Before priorities and saturated links

On a 32-core AMD EPYC VM, with seeds 901 to 903, or 801 to 803 at commits `653b3759`, `759ac599` and `029a2222`. † marks a run that a time limit ended before its final checks.
A scenario that is not in Performance has not run since.

### Failover and CPU time

Runs alternated between Furrow and the last release, `bbb3013`, on the same testbed (`6f0d0cec`). `field_half` has 300 nodes under load and churn, and ran with
`--reduce-wakeups --duration 70s` on 32 cores that were 72 to 80% busy.

| `field_half` | Target | `c356eb06` | The release |
| --- | --- | --- | --- |
| Failover p50, ms | No worse | 537, 529, 535 | 626, 608, 595 |
| Failover p99, ms | No worse | **1,009, 901**, 866 | 930, 852, 916 |
| Slowest of about 300 failovers, ms | | 1,156, 1,169, 2,980 | 1,134, 961, 1,042 |
| False failovers in about 350 fades | 1% | 1, 0, 2 | 1, 0, 0 |
| Latency p50, ms | 630 | 590, 591, 592 | 580, 586, 585 |
| Latency p99, ms | 1,150 | 1,031, 1,044, 1,058 | 1,035, 1,027, 1,055 |
| Repair p99, ms | 6,000 | 3,270, 4,354, 5,004 | 3,374, 4,264, 4,702 |
| Radio amplification | | 3.75, 3.78, 3.81 | 3.81, 3.84, 3.89 |
| Largest RSS, MiB | 96 | 86, 85, 85 | 69, 87, 84 |
| CPU time of all nodes, s | 75% of the release | **1,398, 1,448, 1,384**, or 93% | 1,505, 1,550, 1,484 |

The median failover is 60 to 90 ms shorter than in the release, but [the tail](local-verdicts.md#the-remaining-tail) is not: the slowest samples are near other faults.

`field_small` has 60 nodes, and ran with `--realistic-runtime --duration 40s` on 13 cores. Only that flag shows the CPU time of a node that has its own machine.

| `field_small` | Target | `5951c700` | The release |
| --- | --- | --- | --- |
| CPU time of all nodes, s | 45% of the release | **193, 180**, 168, or 49, 46, 44% | 394, 389, 385 |
| Failover p50, ms | | 536, 571, 538 | 638, 655, 580 |
| Failover p99, ms | 1,000 | 841, 955, **1,141** | 833, 1,118, 861 |
| Largest RSS, MiB | | 83, 82, 82 | 62, 62, 62 |

At `e669eb85`, an idle node of `furrow dev` used 10 to 12 ms of CPU time a second. That is **51 to 61%** of the release's in [three alternating runs](reactor.md#result), against a target of 50%.

### Meshes

144 nodes in 12 cells with shared airtime, at `5951c700`. The hosts were 76 to 88% busy, and the third run of each scenario had 30% of steal time or more.

| Scenario; cores | Figure | Target | Result |
| --- | --- | --- | --- |
| `mesh_quarter --load-factor 1.5 --duration 110s`; 19 | Sustained: a latency p99 below 2 s in the last 30 s | Yes | **No (6.9 s)**, yes (1.3 s), **no (2.6 s)** |
| | Failover p50; p99, ms | 550; 900 | **767, 791, 920; 3,026, 2,456, 2,535** |
| | Latency p50; p99, ms | 300; 700 | **403, 342, 541; 5,247, 2,181, 2,596** |
| | Airtime used in the busiest cell, % | | 95, 89, 87 |
| `mesh_faults`; 13; the third run† | The cut link: `goodput_ratio` | 0.9 | 1.01, 0.99, **0.83** |
| | The cut link: latency p50, ms | 2,500 | 270, 270, 502 |
| | The lost zone: failover p50, s | | 2.3, 2.4, 1.5 |
| | The lost zone: failover p99, s | 2 | **3.0, 3.7, 2.4** |
| | False failovers | 6 | 2, 2, **7** |

A load of 1.5 is at the limit of the cells. At a load of 1, one run of 60 s at `caa16e14` on 12 cores that were 90% busy was sustained, with a failover p50 / p99 of **722 / 1,360 ms**.
The tasks of a lost zone all move to the adjacent cells, [whose airtime limits their failover](locality.md#the-loss-of-a-zone).

### Scarce radios and CPUs

| Scenario; commit; cores | Figure | Target | Result |
| --- | --- | --- | --- |
| `narrowband`; `5951c700`; 2 | Delivery complete after the load, s | 5 | 1.1, 1.0, 2.7 |
| | Failover p50; p99, s | 3.5; 6 | 3.4, **3.6**, 3.3; **7.2, 9.1, 7.6** |
| | Latency p50; p99, s | 1.5; 7 | 1.4, 1.3, 1.3; **12.9, 7.9, 8.3** |
| | Radio amplification | 18 | **20.5, 19.2, 18.3** |
| | Packets per node and second | 100 | **118, 114, 111** |
| `scarce_cpu`; `5951c700`; 6 | Failover p99, s | 5 | 3.7, 3.6, 4.4. A run during development had [one sample of **30 s**](#runs-without-a-row). |
| | `goodput_ratio`; latency p50, s | 0.6; 1 | 0.85, 0.90, 0.93; 0.63, 0.62, 0.61 |
| `degraded_radio`; `c356eb06`; 5 of a busy machine; two seeds, the second† | Failover p99, s | 3.5 | **7.1, 4.9** |
| | Latency p50; p99, s | | 4.6, 4.5; 11.0, 11.1 |
| `unequal_links`; `5951c700`; 3; the first two† | Latency p99, s | 1.5 | **1.8, 7.6, 4.6** |
| `hot_pipeline`; `5951c700`; 2; the first two† | Results a second; latency p99, s | 240; 2 | **About 190; 15.5, 15.2, 15.3** |
| `small_messages`; `5951c700`; 2; only 7 to 13 s of each run† | Radio amplification | 4 | **5.7, 6.0, 5.3** |
| `disk_stalls`; `653b3759`; 3 | Latency p99, s; moves | 3; 20 | **4.0, 3.3, 3.5**; 20, 7, 19 |
| `gray_variant.sh all`; `029a2222`; 8 | Margin to the delivery deadline, s | 30 | **28**, 32, 38 |

These are single runs on a busy machine, during the development of [placement by headroom](headroom.md) and of the [event loop](reactor.md#not-measured):

| Scenario | Target | Result |
| --- | --- | --- |
| `fleet_saturation`, 45 s | Latency p99 of 2.5 s | **45 s** |
| `slow_radio`, two seeds | Failover p99 of 6 s; latency p99 of 10 s | **17.3** and 4.7 s; **26 and 15 s** |
| `overload_failover`, simulated | Failover p99 of 10 s | **33 to 46 s** |
| `overload` | `goodput_ratio` of 0.3 with all CPUs limited | **0.23** |

### Other scenarios

| Scenario; commit; cores | Target | Result |
| --- | --- | --- |
| `mass_loss`; `5951c700`; 3 | Mean `goodput_ratio` of 0.4 | **0.32, 0.32, 0.30**. In two runs, the median failover took 25 s, as long as the fault; the third had no samples. |
| `double_loss`; `c356eb06`; 5 of a busy machine; two seeds | Failover p99 of 1 s | **1,625, 1,289 ms**, with medians of 646, 575 |
| `gray_failures`; `c356eb06`; 5 of a busy machine | Latency p99 of 1.5 s, and a maximum of 6 s | 1.41, **2.04**, 1.09 s; 4.3, 4.4, 3.8 s |
| `large_state`, its first 100 s with two faults; `5951c700`; 4 | Slowest failover of 1 s | 508, 611, 573 ms. Two whole runs† on two saturated cores took **54 and 59 s**. |
| `quorum_loss`; `029a2222`, and seed 804 at `759ac599`; 9 | Refusal in 5 s; acceptance in 5 s; delivery in 15 s | At most 2.3 s; 4.0 s; 12.0 s |
| `out_of_range`; `759ac599`; 4; two seeds | Every spooled message arrives | Passes |
| `small_disks`; `759ac599`; 6; one seed | Within the disk limit; delivery within 60 s of the end of the load | At most 30 of 32 MiB. **Fails: 63.5 s**, so 639 messages were late; none was lost. Draining the backlog [fills the drones' downlinks](backlog-drain.md), and earlier versions also had seconds to spare or missed. |

### Large messages

At `5951c700`, on two cores each, with seeds 911 to 913. [The journal](large-messages.md#measurements) has slower runs on one core, and the causes.

| | `frames_4mib` | Target | `frames_16mib` | Target |
| --- | --- | --- | --- | --- |
| Slowest failover, s | **6.5, 6.4, 6.5** | 5 | **22.0, 21.6**, 16.9 | 20 |
| Latency p99 of the small messages, ms | **1,162, 908**, 590 | 700 | 700, **916, 714** | 700 |
| Largest RSS, MiB | 88, 94, 83 | 96 | 123, 137, 143 | 160 |

### Flash

On `flash_wear` with `--realistic-runtime`, a node writes **915 kB** a second on tmpfs and **937 kB** on ext4, against a target of 750 kB; the release writes 1,040. These are
[single runs](flash-writes.md) on three cores of a busy machine.

## At `bbb3013` or before

On 8-core VMs.

### 600 nodes and more

`field_peak` has 600 nodes, 5,000 tasks, 20,000 messages of 4 KiB a second, and 60 membership changes a minute. It needs [several machines](../../docs/testbed.md#several-machines).

| | `279e66f`; three seeds, 19 workers | Just before `1fd072c`; one seed, 24 workers that were 65 to 92% busy |
| --- | --- | --- |
| Failover p50; p99, ms | 662 to 669; 876 to 907 | 661; **1,063** |
| False failovers | 0 or 1 | 10 |
| Catch-up p99, ms | 2,886 to **3,070** | **7,973** |
| Largest RSS, MiB; cores of all nodes | 59 to 61; 55 | **107**; 73 |

The [lower bounds](failover-time.md) of a failover's phases add up to 565 ms, of which 385 are the wait for a fade to end. On [too few machines](many-machines.md#too-few-machines), `dropout` **failed**.

| Scenario; `279e66f` unless stated | Target | Result | Cause of the miss |
| --- | --- | --- | --- |
| `dropout`, a zone; 30 workers, because the burst saturates 19 | p99 of 2 s; no task unavailable | 1,529 ms for 433 tasks; none | |
| `dropout`, 50 random nodes | p99 of 2 s; resumption in 5 s | **3,081 ms**; 12 tasks unavailable, and delivery resumed after 3.1 s | A task that also loses its standby may need a second assignment, and must fetch its log. That takes 1 to 2 s; an idle link would need up to 0.75 s. |
| Control messages per moved task | No growth with the cluster | **3,800 at 600 nodes** and at 1,000; about 1,300 at 60, at `d65de02` | Every change reaches every node's copy of the control state. |
| `churn_storm` | p99 of 1.5 s; no quorum loss; bounded backlog | 1,152 ms; none; every join committed within 4.6 s, and every leave within 0.8 s. It had 26 false failovers in 405 losses. | |
| `thousand_nodes`; 47 workers | p99 of 1 s; bytes and CPU per node within 15% | **1,071 ms**; bytes +2%; **CPU +53%**. It had 35 false failovers in 140 losses, and the largest RSS was 139 MiB. | Most of the slowest samples are last stages that fetch their checkpoint. CPU was not profiled at this size. It depends on the nodes per host: `dropout` on 30 workers, with about as many per host, uses 42% more than `field_peak`. |
| `soak` at `6bbcbf8` | Level over the last 40 minutes | All 1,808,722 results, with 748 node losses. Ten-minute means of the largest disk 93, 101, 109 and 91 MiB of 256; RSS 56 MiB; control state 139 to 142 kB. Failover p50 / p99: 701 / 1,349 ms, at the churn of `field_small`. | |

### Size and rate of keyed state

In three minutes of `keyed_state` without its faults, only the disk grows with the state:

| State of each task | Sent, MB | Largest RSS, MiB | CPU, s | Largest disk, MiB |
| --- | --- | --- | --- | --- |
| 13 MiB | 963 | 59 | 380 | 296 |
| 128 MiB | 956 | 57 | 379 | 740 |

A keyed Python counter should handle 20,000 small messages a second. These are three runs of
`go test ./test/e2e -run XXX -bench TaskRate/python-keyed -benchtime 300000x`. In the last, the shared host ran at about half speed.

| 1 key | 10,000 keys | 100,000 keys |
| --- | --- | --- |
| 34,900; 38,300; **19,600** | 26,800; 27,400; **14,800** | 27,700; 21,000; **13,500** |

[The journal](keyed-state.md) compares the log with Pebble as the store.

### Tasks that start slowly

A Python task that is keyed or small has no hot standby, and its start adds about 250 ms; `standby: true`
starts it in advance.

| Scenario; three seeds unless stated | Target | Result | Cause of the miss |
| --- | --- | --- | --- |
| `heavy_tasks` | p99 of 1 s, unless two replicas are lost within `startup_time` | 729, 609 and 819 ms. One such double loss took 12 s. | |

[Hot standbys](hot-standby.md) has the costs and the alternatives.

### What users wait for

Single runs at commit `70d80b7` on one machine, over loopback unless stated: `go test ./test/e2e -run XXX -bench NAME -benchtime COUNT`.

| `NAME`, `COUNT` | Result |
| --- | --- |
| `TaskRate`, `500000x` | Small messages a second through one task: 157,000 in process, 106,000 in a Go subprocess, 71,000 in Python. |
| `PythonFailover`, `20x` | With a standby, on the radio: median 588 ms, maximum 946. If the lost node returns at once (`-downtime 0s`), a fifth exceed 1 s. |
| `Control`, `1x` | Nine nodes with 100 / 1,000 pipelines: submit all 0.6 / 4.5 s; cluster status 30 / 45 ms; join 175 / 170 ms. On `field_peak`, 1,000 submissions take 25 s. |

| `Messages`, `1x`; seconds | Go publish | Go consume | CLI publish | CLI consume |
| --- | --- | --- | --- | --- |
| One of 100 B | 0.02 | 0.03 | 0.05 | 0.06 |
| 100,000 of 100 B | 1.08 | 0.37 | 0.86 | 0.51 |
| 10,000 of 4 KiB | 0.65 | 0.35 | 0.69 | 0.43 |
| 64 of 1 MiB | 0.84 | 0.47 | 1.05 | 0.62 |
| One of 16 MiB | 0.49 | 0.36 | 0.88 | 0.92 |
| Ten of 16 MiB | 3.3 | 2.1 | 4.3 | 2.0 |
