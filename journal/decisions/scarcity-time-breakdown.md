# Where the time goes when radio, CPU or disk is scarce

## Before: the product of `bbb3013`

The branch `baseline` is `bbb3013` with today's testbed and the transport's byte counters, so old and new can be timed with one testbed.
Each column is one run of the unchanged scenario with its own seed, on one 32-core AMD EPYC VM with data on tmpfs: `narrowband` on 2 cores, the others
on 12. Builds and tests ran on the same cores, so each column says how long nodes waited for one. Where that is above about 20 ms at p99, read
the order of magnitude and not the digits.

```sh
furrow-testbed run scenarios/narrowband.yaml --report report.json --max-overtime 0s
```

| | `narrowband` | `mesh_faults` | `scarce_cpu` | `disk_stalls` |
| --- | --- | --- | --- | --- |
| Verdict | **Fails**: 2,924 of 5,118 messages overdue | Passes | Passes | Passes |
| Delivery complete after the load | Not in 120 s | 18.1 s | 2.9 s | 0.7 s |
| Failover p50 / p99 | 12.3 / 114 s, 7 of 23 unfinished | 6.3 / 50.7 s | 3.3 / 7.3 s | No loss |
| Its limit | 2.3 s | 0.41 s | 0.41 s | |
| Latency p50 / p99 | 5.9 / 90 s, of those delivered | 14.3 / 79 s | 0.8 / 6.1 s | 3.9 / 16.4 s |
| `goodput_ratio` of each fault | 0.18, 0.04, 0.01, 0.12 | 0.10, 0.29, 1.42 | 0.40, 0.40 | |
| False failovers | 5 | 39 | 3 | 2 |
| Moves: failure, degradation, rebalancing | 28, 0, 0 | 149, 88, 28 | 111, 156, 6 | 2, 174, 43 |
| Amplification; packets per node and second | 717; 649 | 6.7; 716 | 13.9; 489 | 5.1; 1,046 |
| Bytes: probes, retransmissions, handshakes | 31%, 29%, 10% | 5%, 7%, under 1% | 8%, 11%, 4% | 1%, 6%, under 1% |
| Bytes: `log` | 4% | 47% | 35% | 58% |
| CPU: median, busiest node | 5%, 6% of a core | 5%, 7% of a core | **76%, 87% of the limit** | 9%, 18% of a core |
| Own link | **85%, 95%** | 2%, 3% | 11%, 19% | 39%, 71% |
| Cell; backhaul | | **75%, 78%; 65%, 87%** | | |
| Disk: an fsync in progress | 34%, 55% | 45%, 59% | 68%, 84% | 65%, 86% |
| Wait for a core, p50 / p99; steal | 2 / 68 ms; 4% | 4 / 194 ms; 1% | 1 / 88 ms with the limit's pauses; 1% | 1 / 8 ms; 0% |

Other runs: `narrowband` on the testbed of `bbb3013` had a failover of 33.8 / 144 s, with 14 of 32 unfinished, and an amplification of 797.
`scarce_cpu`, with 11% of steal time, had 3.9 / 10.7 s and a `goodput_ratio` of 0.22. Both of its runs are far better than the 44 s that were measured
before. The limit is a multiple of the CPU time of warmup, which a busy host probably inflates; that was not checked.

### When each phase ends

Seconds since the fault, as p50 / p90 / last, with the number of samples in which the phase was seen. A phase that had finished before the
assignment, or whose log message never came, is not seen, so the rows describe different subsets. [The testbed's page](../../docs/testbed.md#time-breakdown)
counts the limits: the longest fade, two round trips and one fsync.

| Phase | `narrowband` | Limit | `mesh_faults` | `scarce_cpu` | Limit of both |
| --- | --- | --- | --- | --- | --- |
| suspicion | 1.0 / 1.0 / 1.0 (20) | 0.07 | 0.5 / 2.1 / 2.1 (98) | 0.2 / 0.3 / 0.3 (81) | 0.03 |
| verdict | 2.4 / 2.8 / 2.8 (20) | 2.07 | 5.4 / 19.4 / 19.4 (98) | 0.4 / 0.7 / 0.7 (81) | 0.33 |
| consensus | 2.8 / 2.8 / 2.8 (2) | 2.07 | (0) | 1.6 / 1.8 / 4.6 (71) | 0.33 |
| notify | 4.5 / 8.0 / 13.5 (20) | 2.07 | 6.9 / 20.0 / 44.8 (97) | 1.3 / 1.9 / 4.6 (81) | 0.33 |
| fence | 2.8 / 2.8 / 2.8 (2) | 2.07 | 37.3 / 48.6 / 48.6 (5) | 1.7 / 4.8 / 4.8 (4) | 0.33 |
| restore | 2.9 / 2.9 / 2.9 (2) | 2.07 | 9.2 / 38.7 / 52.7 (19) | 1.6 / 5.0 / 5.7 (16) | 0.33 |
| replay | 6.3 / 10.4 / 10.4 (7) | 2.07 | 8.6 / 23.9 / 52.9 (34) | 1.9 / 3.8 / 5.9 (39) | 0.33 |
| manifest | 4.4 / 17.6 / 17.6 (3) | 2.07 | 19.2 / 55.7 / 55.7 (6) | 1.9 / 4.0 / 5.9 (37) | 0.33 |
| commit | 6.5 / 37.9 / 40.2 (18) | 2.22 | 8.3 / 22.8 / 55.7 (97) | 3.0 / 4.3 / 6.8 (80) | 0.39 |
| delivery | 12.3 / 114 / 114 (23) | 2.28 | 6.3 / 22.0 / 57.4 (174) | 3.3 / 4.7 / 7.3 (81) | 0.41 |
| The 20 slowest, by their longest phase | 7 unfinished, 4 commit, 4 notify, 5 others | | 8 verdict, 5 delivery, 3 notify, 3 commit, 1 other | 10 commit, 3 replay, 3 delivery, 4 others | |

In `mesh_faults`, 76 samples belong to the roams. They have only a `delivery`, and took 3.1 s at p50; the 98 of the lost zone took 9.3 / 57.4 s.

### Why

- **`narrowband`: the links are busy, with traffic about traffic.** The load needs a tenth of a link. Probes, retransmissions and handshakes are 70% of the bytes,
  and the log 4%. Packets per node and second rise from about 200 before the first fault to 700 to 900 *after* load and faults have ended. CPUs and disks wait.
  Detection is within 20% of its limit; everything that needs a round trip afterwards waits in full queues.
- **`mesh_faults`: the cells are busy.** With the whole load and no fault, the busiest cell and link are at about 55%, and latency is 0.6 s. Eleven seconds into warmup, before any
  fault, the busiest cell reached 100% and packets per node tripled; results nearly stopped for 5 s, and latency stayed above 6 s until the cut. The trigger was not
  identified. The same happened in one of six runs of 24 nodes at the same load, on a quiet host. So this run's `goodput_ratio` has a disturbed reference, and its latency includes that backlog.
  The cut took the packets from 700 to 1,500 per node and second, and results from 850 to 35 a second for 7 s. Verdicts took up to 19 s, because votes share the full cells.
- **`scarce_cpu`: the CPUs are busy, and recovery adds to their work.** Consensus takes 1.1 s and the first commit 0.9 s at p50, where a round trip and an fsync take 0.06 s.
  Degradation moves 156 tasks, more than the failure did, between nodes that are all equally short.
- **`disk_stalls`: nothing is saturated; nodes wait for each other.** Stalls of 1 s make nodes degraded, which moves 174 tasks, and the slowest result takes 25 s.

## After: `narrowband` and `mesh_faults`

One run each, of a build from just before `d540795a` with a census of packets, on the same VM. `narrowband` has seed 22, which was not used for tuning, and 3 cores.
`mesh_faults` has its own seed, which was, and 12 cores.

| | `narrowband` | `mesh_faults` |
| --- | --- | --- |
| Verdict; delivery complete after the load | Passes; 1.3 s | Passes; 0.7 s |
| Failover p50 / p99; its limit | 3.8 / 10.1 s; 2.3 s | 1.4 / 2.7 s; 0.41 s |
| Latency p50 / p99 | 1.4 / 10.0 s | 0.65 / 5.2 s; 2.5 / 7.2 s around the cut |
| `goodput_ratio` of each fault | 0.92, 0.42, 0.45, 0.45 | 0.42, 0.70, 1.08 |
| False failovers | 0 | 0 |
| Moves: failure, degradation, rebalancing | 35, 4, 0 | 102, 0, 55 |
| Amplification; packets per node and second | 21.6; 126 | 4.4; 509 |
| Bytes: probes, retransmissions, handshakes; `log` | 5%, 6%, 4%; 25% | 2%, 3%, under 1%; 57% |
| CPU: median, busiest node | 3%, 5% of a core | 7%, 9% |
| Own link | 27%, 54% | 1%, 2% |
| Cell; backhaul | | 57%, 59%; 47%, 72% |
| Disk: an fsync in progress | 48%, 77% | 51%, 70% |
| Wait for a core, p50 / p99 | 1 / 2 ms | 1 / 12 ms |

| Phase ends, s: p50 / p90 / last | `narrowband` | `mesh_faults` |
| --- | --- | --- |
| suspicion | 1.6 / 1.8 / 1.8 (35) | 0.2 / 0.2 / 0.2 (102) |
| verdict | 2.6 / 3.5 / 3.5 (35) | 0.5 / 0.5 / 0.5 (102) |
| consensus | 3.4 / 3.8 / 5.6 (20) | 1.1 / 1.4 / 1.6 (73) |
| notify | 3.3 / 3.9 / 5.4 (35) | 0.8 / 1.0 / 1.2 (102) |
| restore | 5.4 / 8.7 / 8.7 (6) | (0) |
| replay | 5.1 / 8.7 / 8.8 (12) | 0.7 / 2.0 / 2.0 (4) |
| commit | 3.6 / 6.8 / 9.0 (35) | 1.3 / 2.0 / 2.5 (102) |
| delivery | 3.8 / 7.6 / 10.1 (35) | 1.4 / 2.2 / 2.8 (121) |

- **`narrowband`: nodes mostly wait.** Two thirds of a typical failover are the wait for the longest fade, and most of the rest is consensus. The four slowest, of 9 to 10 s,
  are near other faults, and spend their time in restore, replay and delivery. Links are full only in bursts, when repairs follow a loss.
  Of 114 to 129 packets a second, about 27 are the log's, 22 the clients' and the API's, 17 the control plane's, 15 the detector's, 13 bare acks, 7 probes and 5 disk marks.
  The testbed's own submissions cause much of the control plane's.
- Six more runs of `narrowband`, of this and a slightly earlier build, shared the three cores in threes, with a wait for a core of up to 60 ms at p99. Seeds 12 to 14 and 21 to 23
  had failovers of 3.3 to 3.8 / 4.3 to 9.1 s, latencies of 1.5 to 2.1 / 6.4 to 9.6 s, and an amplification of 20.4 to 24.3. One reported four false failovers, which were [planned moves](../bugs/assignment-logged-with-stale-epoch.md).
- With 500 kbit/s and fades of up to 3 s, one such run passed, with a failover of 6.0 / 12.6 s, a latency of 4.7 / 19.5 s, and 8.3 s until the last delivery.
- **`mesh_faults`: the backhaul is busy.** The busiest link is at 80 to 90% before the cut. In an earlier run, the busiest of the remaining ones stayed at 100% from the
  convergence of the routes until long after the cut link had returned. Only placement can lower that. The cut's `goodput_ratio` went from 0.03 with the transport's
  changes, through 0.18 with the detector's first wait for routes, to 0.42; false failovers from 98 through 9 to 0.

## After: `scarce_cpu` and `disk_stalls`

One run each at `f5ecec1d`, on 12 cores, with seeds 26 and 2, which were not used for tuning.

| | `scarce_cpu` | `disk_stalls` |
| --- | --- | --- |
| Verdict; delivery complete after the load | Passes; 0.8 s | Passes; 0.7 s |
| Failover p50 / p99; its limit | 1.5 / 2.2 s; 0.41 s | No loss |
| Latency p50 / p99 | 0.57 / 1.4 s | 0.68 / 3.5 s |
| False failovers; moves for failure, degradation, rebalancing | 0; 93, 0, 0 | 0; 0, 0, 15 |
| Amplification | 7.9 | 3.7 |
| CPU: median, busiest node | **69%, 80% of the limit** | 8%, 10% of a core |
| Own link | 6%, 10% | 26%, 44% |
| Disk: an fsync in progress | 65%, 77% | **73%, 85%** |
| Wait for a core, p50 / p99 | 1 / 33 ms with the limit's pauses | 0 / 4 ms |

On `scarce_cpu`, the phases end at these times, as p50 / p90 / last: suspicion 0.2 / 0.3 / 0.3 s, verdict 0.5 / 0.6 / 0.6 s, consensus 1.0 / 1.1 / 1.2 s, commit 1.4 / 1.8 / 2.2 s,
delivery 1.5 / 1.9 / 2.2 s. Half of the 20 slowest spent most of their time in consensus, and nine in the first commit. On `disk_stalls`, messages wait for stalled disks.

## After: three seeds

Seeds 801, 802 and 803 on a 32-core VM that ran nothing else, with several scenarios at once on disjoint cores. [Performance](../../docs/performance.md#scarce-radios-and-cpus) has the targets.
All runs of this table are of `653b3759` and passed. The first two seeds had 7 to 14% of steal time, and the third none.

| | `narrowband`, 3 cores | `mesh_faults`, 12 | `scarce_cpu`, 8 | `disk_stalls`, 3 |
| --- | --- | --- | --- | --- |
| Delivery complete after the load, s | 2.1, 1.9, 1.5 | 0.7, 0.7, 0.9 | 0.6, 0.7, 0.6 | 1.0, 0.7, 0.6 |
| Failover p50, s | 3.5, 3.2, 3.3 | 1.5, 1.4, 1.8 | 1.5, 1.7, 1.4 | No loss |
| Failover p99, s | 8.1, 5.2, 12.9 | 5.3, 4.4, 3.7 | 4.0, 4.0, 24.3 | |
| Unavailable tasks | 0 | 0 | 6, 0, 4 | 0 |
| Latency p50, s | 1.4, 1.4, 1.4 | 0.80, 0.70, 0.76 | 0.71, 0.67, 0.61 | 0.84, 0.73, 0.72 |
| Latency p99, s | 11.0, 7.9, 10.6 | 7.9, 6.9, 7.4 | 2.2, 2.3, 1.7 | 4.0, 3.3, 3.5 |
| False failovers | 1, 0, 0 | 0, 1, 0 | 0 | 0 |
| Moves for degradation | 5, 7, 15 | 118, 97, 200 | 12, 0, 0 | 8, 0, 6 |
| Amplification | 20.6, 20.6, 23.1 | 4.6, 4.6, 4.7 | 8.3, 7.9, 8.4 | 3.8, 3.6, 3.8 |
| Wait for a core, p99, ms | 10, 10, 2 | 20, 18, 5 | 118, 97, 48 with the limit's pauses | 17, 23, 4 |
| *The rest is one seed* | 801 | 803 | 803 | 802 |
| Packets per node and second | 122 | 534 | 334 | 756 |
| Bytes: probes, retransmissions, handshakes; `log` | 5%, 6%, 5%; 26% | 2%, 3%, 0%; 55% | 4%, 5%, 3%; 39% | 1%, 2%, 0%; 67% |
| CPU: median, busiest node | 4%, 5% of a core | 6%, 9% | **71%, 82% of the limit** | 7%, 11% |
| Own link | 25%, 54% | 1%, 2% | 7%, 11% | 23%, 41% |
| Cell; backhaul | | **60%, 67%; 51%, 76%** | | |
| Disk: an fsync in progress | 51%, 76% | 50%, 67% | 65%, 82% | **73%, 85%** |
| suspicion ends, s: p50 / p90 / last | 1.4 / 1.5 / 1.5 (44) | 0.2 / 0.2 / 0.3 (113) | 0.2 / 0.2 / 0.2 (76) | |
| verdict | 2.1 / 2.4 / 2.4 (44) | 0.5 / 0.6 / 0.6 (100) | 0.5 / 0.6 / 0.6 (76) | |
| consensus | 2.9 / 3.4 / 3.6 (37) | 1.3 / 1.7 / 2.3 (79) | 1.0 / 1.0 / 1.2 (63) | |
| notify | 2.6 / 3.2 / 6.0 (44) | 1.0 / 1.3 / 2.1 (100) | 0.8 / 1.1 / 1.5 (76) | |
| replay | 4.4 / 6.2 / 6.2 (9) | 1.5 / 2.1 / 4.1 (11) | 1.1 / 2.1 / 2.3 (35) | |
| commit | 3.2 / 6.0 / 7.9 (44) | 1.7 / 2.2 / 4.6 (100) | 1.3 / 2.2 / 3.1 (76) | |
| delivery | 3.5 / 6.1 / 8.1 (44) | 1.8 / 2.4 / 4.6 (144) | 1.4 / 2.5 / 24.3 (76) | |

- **`mesh_faults` moves many tasks for degradation**, where the run above moved none. Seed 803 at `759ac599` moved 136, and logged `node degraded` 14 times, never for a disk.
  Its cut had a `goodput_ratio` of 0.43 and a latency p50 of 2.55 s, and its lost zone a failover p99 of 3.1 s. The cause was not traced.
- Also at `759ac599`: `scarce_cpu` passed with seed 803, but its figures were not kept. `disk_stalls` with seed 804 had a latency p99 of 3.3 s and 12 moves.
- **`degraded_radio` has a worse latency p99 than the release**, which had 7.9, 9.7 and 9.1 s. `029a2222` had 35.0, 13.8 and 16.0 s, with a failover p99 of 4.4, 3.9 and 5.0 s.
  `759ac599`, which keeps the windows of a fast link with a long round trip, had 8.7, 18.2 and 22.9 s. Medians are 4.0 to 4.4 s in all three, and the release had 10, 0 and 1 false failovers against 1, 0 and 0.

## Traffic for sizing

[Sizing the radio](../../docs/radio.md) comes from single runs of 60 s with seed 801: 18 nodes in 3 zones, and 12 chains of one or three stages, on the radios of `field_small` and `narrowband`.
The cost of a message is the traffic of a loaded run less that of the same chains without input, divided by the messages, at `029a2222`. A further stage is half the difference between three stages and one.

The testbed submits a pipeline each second, which is half of an idle fleet's bytes on the field radio and more on the narrow one. So the idle figures are from 120 s of a build of `653b3759`
whose `probeInterval` was an hour, with 1 and 12 chains. Those runs fail the check for a final submission, as they must. The cost of a submission is the difference between the two builds.
