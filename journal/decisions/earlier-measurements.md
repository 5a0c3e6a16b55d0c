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

On a 32-core AMD EPYC VM, with seeds 801 to 803 unless stated. Rows that were not repeated are also still in Performance.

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
