# Full cells

## Problem

With [placement by distance](locality.md), `mesh_quarter` sustained load 1.5 in one run of three, with a failover p99 of 2.5 to 3.0 s, and the lost zone of `mesh_faults` took 2.4 to 3.7 s.
In the simulator, a cell that had once reached 100% stayed there for many seconds, although its messages needed far less.

Simulated figures below are for all 144 nodes, one run each. Most runs set the homes at the submission, and skip the moves of the start.

## Where the airtime goes

Percent of the mean cell at load 1.5, simulated. A message is charged its bytes and one access in each cell that it uses. The rest of the measured airtime is the transport's.
The limit counts only payload, replies and heartbeats.

| | `d988ee97` | `81107bd0` | Limit |
| --- | --- | --- | --- |
| Writes to followers, with checkpoints | 25.5 | 21.2 | |
| Their replies | 8.2 | 8.6 | |
| Clients | 5.7 | 5.9 | |
| Deliveries: references, second readers and hot standbys | 5.1 | 6.4 | |
| Heartbeats | 4.4 | 4.4 | |
| Consensus and its dissemination | 4.1 | 3.0 | |
| Claims during fades, moves, echoes, disk marks | 7.5 | 6.1 | |
| Acks, probes, repetitions, headers | 24.5 | 18.4 | |
| Mean cell; busiest | 85; 99 | 74; 81 | 40 |

The smaller writes come from other changes: a source's snapshot replaces its inputs, and a saturated link gets fewer checkpoints.

When a corner zone is lost at load 0.4, one of its two linked cells carries this, at `d988ee97`. It is the offered airtime in percent, by the kind of packet:

| Time from the loss | Before | 0 to 0.6 s | To 1.2 s | To 1.8 s | To 3.8 s |
| --- | --- | --- | --- | --- | --- |
| First transmissions | 26 | 58 | 58 | 56 | 72 |
| Acks | 6 | 16 | 31 | 27 | 20 |
| Probes | 1 | 20 | 15 | 5 | 2 |
| Repetitions and copies | 1 | 6 | 7 | 7 | 3 |

Reports, claims and manifests start a queue of 100 ms. It makes the acks of all paths overdue at once, and the probes, copies and their acks then keep it. The windows of the replays,
which are 4% of the airtime, shrink until 128 KiB take seconds. Repairs and returns home, the first suspects, take under 1% in the first 1.8 s.

## Changes

| Change | Gain by itself, simulated | Cost |
| --- | --- | --- |
| **The transport measures the queue of the cell** over all paths together. From 15 ms, an ack is overdue only after three times that delay, waits up to twice as long for a carrier, and nothing is sent twice. | Two lost zones: p99 5.6 and 5.9 s before; 2.7 and 2.3 s without the longer wait of acks; 2.3 and 2.2 s with a wait of 100 ms. Load 1.5 with losses: latency p99 of each 4 s 0.67 to 1.37 s before, 0.52 to 0.85 after; slowest failover 2.8 and 0.8 s. | A lost last packet is repeated later while the queue lasts. Off on a flat network. |
| **Cells as far as the fourth nearest are adjacent too.** Noise had decided which of them were, so one cell took up to 42 of a zone's 100 tasks. | The same zones: 2.8 and 1.9 s before, 1.5 and 1.6 s after. Two others: 1.2 and 1.9 s. | 19 ms of latency p50. The busiest link stays the same. |
| **A busy task keeps its standby in a linked cell.** The cost of a second link is per message, and the gain of a wide spread is per task. | Load 1: latency p50 282 to 258 ms. Six lost zones: 1.2 to 1.8 s. | More changes of standbys at the start. They wait while the cell is full. |
| **A last stage's new owner announces itself to its standbys.** Consumers at home use the second standby, which had waited for consensus. | From its first commit to the consumer, at the median: 148 ms before, about 35 after. Delivery was the longest phase in 5 of the 20 slowest failovers of `mesh_peak`. | Two messages |
| **A verdict waits for the cell's queue,** by at most a sixth of the timeout. The claims and prefetches of a suspicion delayed the signs that a fade had ended. | With fades of 280 to 300 ms and cells at 70%: 5 false failovers in 36 s before, 1 after. | Up to 60 ms for a lost zone |
| An owner repeats its own abandoned move, instead of waiting 63 s. | Not measured in a fleet | |

The simulated clients had received a route for each change of the time scale, up to 40 a second in a full cell; real ones get it with their keepalive. The first row's figures for the zones precede that correction.

## What did not help

| Attempt, before the first change | Two lost zones, p99 |
| --- | --- |
| Unchanged | 5.6, 5.9 s |
| A least window of 24 packets instead of 4 | 5.4 s against 5.4, one zone. The cell was full of small packets. |
| Witnesses in all cells, so that fewer are in the full ones | 5.6, 10 s |
| Seven adjacent cells | 3.1, 5.4 s. All seven were then full, because the traffic grows with the spread. |

After the first change, a least window of 24 kB gave 1.85 and 1.9 s against 2.8 and 1.9. It was not kept: it would overflow a narrow cell, and nothing tells the two apart before that.

Wrong guess: that the busiest cell needs to shed pipelines. With the feedback gone, it is 4 to 7 points above the mean. With a `rate_skew` of 1 at load 1, it was at 67 to 75% against a mean of 53%, because busy pipelines batch.

## Results on real processes

`81107bd0`, which lacks the third and the fifth change. One machine with 32 cores, `--reduce-wakeups`; 75 s of `mesh_quarter`, and the first 56 s of `mesh_faults`, without its roaming.
No promise was broken. The first two runs lost 21 and 15% of their CPU to steal time.

| `mesh_quarter`: load, seed | Sustained | Failover p50 / p99, ms; samples | Latency p50 / p99, ms | Mean; busiest cell | False failovers; fades |
| --- | --- | --- | --- | --- | --- |
| Target | At 1.5 | 550 / 900 | 300 / 700 | | |
| 1.5, 41 | Yes | 549 / **1,152**; 70 | **329 / 722** | 77; 81% | 1; 184 |
| 1.5, 43 | Yes | 527 / **943**; 50 | **325** / 686 | 76; 81% | 2; 179 |
| 1.0, 45 | Yes | 513 / 679; 30 | **301** / 582 | 59; 66% | 1; 165 |

| `mesh_faults`, seeds 42, 44, 46 | Result | Target |
| --- | --- | --- |
| The lost zone: failover p50; p99, s | 1.03, 1.11, 0.96; 1.59, 1.40, 1.79 | p99 of 2 |
| The cut link: `goodput_ratio`; latency p50, ms | 1.01, 1.06, 1.05; 279, 287, 279 | 0.9; 2,500 |
| False failovers | 0, 1, 0 | 6 |

Where a failover's time goes, as the end of each phase in ms, p50 / p99:

| | Suspicion | Verdict | Fence | Replay | Manifest | Commit | Delivery |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Limit | 24 | 324 | 324 | 324 | 324 | 383 | 407 |
| One node, load 1 | 198 / 214 | 369 / 382 | 383 / 419 | 398 / 481 | 440 / 513 | 479 / 655 | 513 / 679 |
| One node, load 1.5, seed 41 | 218 / 229 | 371 / 406 | 393 / 471 | 410 / 971 | 459 / 588 | 517 / 1,116 | 549 / 1,152 |
| A zone, seed 42 | 216 / 258 | 447 / 521 | 480 / 596 | 597 / 1,556 | 665 / 806 | 935 / 1,585 | 1,025 / 1,591 |

The last tasks wait for the inputs of their replay, and the later stages of their pipelines wait for them.

## Open

- Replays still get the least window in a full cell. A floor that follows the measured rate of the channel would shorten both tails.
- At load 2, simulated with the homes set, the cells settle at 82% after 20 s of overload. The moves of a real start were not run at that load; at 1.5 they keep the cells full for about 20 s.
- Replies to writes are 11% of a cell at load 2, and heartbeats and the polls of the control plane 6%.
- Followers delay each fsync by a quarter of the round trip to [save flash](flash-writes.md), which is up to 6 to 9 ms in each stage here.
