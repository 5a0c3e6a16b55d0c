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
