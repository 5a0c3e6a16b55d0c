# Why the 600-node runs use several machines

## Question

What is the failover time of `field_peak` when the hosts are not saturated?

One 32-core machine cannot answer it. Three concurrent runs of `field_small`, which together are 30% of `field_peak`,
kept such a machine 85% busy. The new transport saves about a fifth, so 600 nodes and their clients need an estimated
55 to 80 cores. We use machines of 8 cores, and the fewest that stay below 85%.

## Answers

- `field_peak` needs 19 workers. With 12, the hosts peaked at 94%, and the p99 was 1.5 s.
- `dropout` needs more. On 19 workers, the zone's p99 was 1,862 ms at `6154a6e` and 2,804 at `d65de02`, with hosts at 95% and 99%.
  We suspected the window change of `d65de02`, and ran both sides of it on 30 workers: 1,674 ms before and 1,685 after. For the 50
  random nodes, the p99 was 7,973 before and 3,364 after; for the zone's catch-up, 15 s before and 31 s after.
- `thousand_nodes` failed on 32 workers (`70d80b7`). The hosts were 83-95% busy before any fault. After 55 s, 381 false failovers
  followed each other, the voters' uplinks filled with control traffic, and 125 tasks had not recovered at the deadline. On 47
  workers it passes. **A cluster that runs out of CPU amplifies its overload**; [timeouts now follow stalls](failure-detection.md#nodes-that-lack-cpu-time), which reduces that.
- Does the release binary keep its promises under faults that our wrappers did not inject? Only separate machines can lose
  power separately. On 12 of them [it did](../../docs/performance.md#faults-from-outside-the-testbed).

## Too few machines

To run both `field_peak` and `dropout` at `a5a7d9a` with the machine time that was left, we used 11 workers and `--reduce-wakeups`. We expected
78% CPU. That was wrong: the hosts reached 100% during the warm-up, before any fault.

| Run | Result |
| --- | --- |
| `field_peak`, seed 3 | No violation, but 256 false failovers, a failover p99 of 23.5 s and a largest RSS of 260 MiB. |
| `dropout`, seed 4 | **Failed**, with 43 violations of liveness, P1 and P6: 12,322 of 752,314 results had not arrived at the deadline. The [control plane](control-dissemination.md#a-lag-that-sustained-itself) had not recovered. |
| `dropout` on one 32-core machine, three runs each of `a5a7d9a` and `92e57d6` | None finished. Two timed out, and four were killed, probably for memory, with no task running. |

`dropout` has not run on enough machines since `279e66f`.

## After disk format 2 and protocol 2

The question: do degraded nodes, the new disk admission, a consensus read per opened client and a handshake spacing of 12 ms
keep the promises and the failover time at 600 nodes? Each was tried with at most 60 nodes, and `field_peak` saturates 32 cores.

`cae0ca0`, seed 9101, 19 workers, one run: no promise was broken, but failover p50 / p99 was 721 / 1,185 ms, with 33 false failovers
in 147 losses, a latency p99 of 1,450 ms and 84 MiB of RSS. One host was 87% busy. The cause was not traced. Degraded nodes on
that host and the handshake spacing are the first suspects.

It was the host. The next question was whether the prepared takeover, spools, health and live changes keep the guards at 600 nodes. Single
runs, none with a violation:

| Code | Workers; their busiest | Failover p50 / p99 | False failovers | Latency p50 / p99 | Catch-up p99 | Largest RSS, MiB | Cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `1d704c3`, seed 9102 | 19; 74% | 650 / 844 | 1 | 587 / 1,053 | 2,712 | 66 | |
| `370af7f`, seed 9204 | 19; 93% | 649 / 1,053 | 42 | 723 / 1,488 | 9,437 | 110 | 69 |
| `1fd072c` without the three commits before it, seed 9205 | 24; 92% | 661 / 1,063 | 10 | 694 / 1,353 | 7,973 | 107 | 73 |

They do not. Five more workers hardly relieved the busiest, so the machines were probably slower too, but `field_half` on one
machine confirms a quarter more CPU. The median node has 59 MiB, at the collector's limit. A profile of saturated nodes was flat, with
16% in the collector. Our guess is that more live data under the same limit causes more collections; that is not tested.

## One node on each of 1,000 machines

The question: does a cluster of 1,000 release binaries form, and does it keep the promises while its machines lose power, pause and
are cut off from outside? One machine cannot answer it: 600 idle nodes already saturate 32 cores, and processes cannot lose power separately.
The brief asks for this size. A rehearsal on 50 machines first checks the scripts and the faults.

The rehearsal passed, and leaves one question. Above 256 machines, their network sets up the path between two of them at its first packet, which can
take seconds. Do those delays start false failovers, whose new paths start more? 300 machines answer that for a tenth of the cost.

### Method

Each machine has one core, and runs the release binary with default settings in one of 20 zones. The network adds a round trip of 30 ms, up to 20 ms of jitter
and 1% loss, with packets of 1,500 bytes. A share of the machines also runs [recorders](independent-check.md), one pipeline of ten tasks each, with 6 messages a second
(9 in the rehearsal), a status call every 5 s and a reconnection every 30 s. The machines' host injects the faults. A power cut drops unsynced writes; the machines with
recorders get SIGKILL instead. Traffic passes through tunnels that take CPU time from the node, and processors differ by up to a factor of two, so timings are only indications.

| Attempt | Commit | Faults | Outcome |
| --- | --- | --- | --- |
| 50 machines, 25 pipelines, 8 minutes | `cb4ad084` | 17 random kills; a pause, a partition, a one-way partition and 20% loss, of 3 nodes each; power cuts of one zone, of two, and of one with its disks; a partition in thirds; a power cut of all | All 115,141 messages arrived once and in order. The machines with five recorders were 95 to 99% busy, so later runs have three. |
| 300 machines, 135 pipelines, 4 minutes | `4449c4d1` | A partition of one zone; a power cut of two; a partition in thirds; a power cut of all | The cluster formed in under 6 s. All 187,828 messages arrived once and in order. The delays of new paths started no cascade. |
| 1,000 machines | `4449c4d1` | | Not started: at most 500 machines were available. |

On 300 machines, the median latency was 340 ms, a node used 10% of its core, and the largest RSS was 75 MiB. The slowest message of the median pipeline took 0.6 s without
faults, 0.9 s in the zone's partition, and 1.1 s in the power cut of two zones. Delivery resumed 6 to 10 s after the partition in thirds had healed, and 5 to 9 s after the restart of all nodes.

The transport, the WAL's commits, the verdicts, the placement and the witnesses have all changed since. The question for the next run is still the first one, on that code.
If 1,000 machines remain unavailable, 500 with two nodes each answer it for the cluster's size, though not for the brief's number of machines.

| Attempt | Commit | Faults | Outcome |
| --- | --- | --- | --- |
| 1,000 machines, 50 minutes later | `6afe2e6e` | | Not started, for the same reason. |
| 1,000 nodes on 500 machines, 400 pipelines, 9 minutes | `6afe2e6e` | Those of the rehearsal, on 50 nodes each, and 244 random kills | The cluster formed in 18 s, and took the pipelines as fast as they came, 13 a second. All 1,211,201 messages arrived once and in order. Of 611 further submissions, 532 were accepted, 33 refused with `NO_QUORUM` and 46 answered with `OUTCOME_UNKNOWN`; the final list agreed with each answer. |

The 100 machines with recorders had two cores and four recorders. The median node used 8% of a core and 72 MiB, and the largest RSS was 129 MiB. The median latency was 365 ms.
The table has the slowest message of each pipeline among those that were sent in the 10 s around a fault, in seconds. Random kills continued throughout, so each fault met about 25 other absent nodes.

| Fault | Median pipeline | 90% | 99% | Slowest |
| --- | --- | --- | --- | --- |
| Random kills alone | 0.6 | 0.9 | 1.3 | 2.1 |
| 50 nodes paused for 10 s | 0.9 | 1.3 | 1.7 | 9.0 |
| A zone cut off for 20 s | 1.1 | 1.5 | 1.8 | 2.2 |
| A zone without power | 0.9 | 1.2 | 1.7 | 1.8 |
| 50 nodes unheard for 15 s | 1.2 | 1.6 | 2.4 | 18.4 |
| 50 nodes with 20% loss, 100 ms more delay and 100 disk operations a second, for 20 s | 1.5 | 3.6 | 18.6 | 20.1 |
| Two zones without power for 20 s | 1.7 | 2.9 | 5.0 | 23.9 |
| A zone that loses its disks | 1.0 | 1.4 | 2.2 | 2.4 |
| A partition in thirds for 20 s | 29 | 33 | 36 | 39 |
| All nodes without power for 10 s | 48 | 53 | 58 | 95 |

The pipelines that waited for a whole fault are not traced; with the random kills, some may have lost all replicas. The run found these limits:

- After the restart of all nodes, the voters needed 10 to 22 s to hear each other. They then declared nodes failed that were back, and 5,600 takeovers followed for 4,500 tasks.
- Without a quorum, `furrow cluster status` gave no answer in 20 s, because the client kept changing nodes.
- One voter on a busy machine lagged by about 50 s after that restart, and was not replaced.

| Attempt | Commit | Faults | Outcome |
| --- | --- | --- | --- |
| 40 machines, 18 pipelines, 2 minutes, to rehearse new scripts | `13f28801` | A zone that loses its disks; a power cut of all | All 10,543 messages arrived once and in order. `cluster status` took at most 8.6 s. |
| 1,000 machines | `13f28801` | | Not started: at most 500 machines were available. |
| 1,000 machines, 50 minutes later | `d420a61c` | | Not started, for the same reason. |

The brief's test, with one node on each of 1,000 machines, has not run. It would also show whether the fixes of the first two limits hold at that size.
