# Fewer bytes on saturated links

## Problem

Under overload, the fleet of `fleet_saturation` had a latency p99 of 38 s beside a median of 4.5 s, and that of `degraded_radio` 18 s on links that were a quarter used.
All figures are from the simulator unless stated; `BenchmarkScenario -census` prints the tables. The final snapshots of sources and the transport's flows came at the same time, so each row names its own baseline.

## Where the bytes go

Bytes that the five masts of `fleet_saturation` receive for one result of 4 KiB, and that all nodes send. The roofline has three copies of each output, one delivery to the half of
`detect` that is no follower, the client's copy, and neither checkpoints nor hot standbys.

| Purpose | Masts receive: before | After | Roofline | All send: before | After | Roofline |
| --- | --- | --- | --- | --- | --- | --- |
| Steps | 14,471 | 8,258 | 8,400 | 44,176 | 32,847 | 33,600 |
| Checkpoints | 4,570 | 1,925 | 0 | 7,920 | 4,824 | 0 |
| Inputs of hot standbys | 787 | 1,139 | 0 | 1,116 | 1,274 | 0 |
| Other deliveries, and results | 79 | 45 | 0 | 7,718 | 6,524 | 6,300 |
| Repairs and planned copies | 46 | 18 | 0 | 1,065 | 478 | 0 |
| On the wire, with all else, headers and retransmissions | 21,720 | 12,474 | 8,900 | 69,871 | 51,444 | 42,300 |

"Before" is 30 s of one seed whose sources logged no inputs. It delivered only 70% of them, so its first three stages count 1.4 times. "After" is a whole run of another seed. At 750 results a second, the
roofline is 53% of the masts' downlinks and of all uplinks. The busiest node has about 1.3 times the mean, and placement does not even that out within a run.

In `hot_pipeline`, the source's uplink carried 11.1 kB for each result, of which the record was 8.2 and a delivery 2.1. The window was not the limit: with a backlog, that link ran at 18 to 19.7 of 20 Mbit/s.
The earlier 15 Mbit/s had ended with the alignment of the chain.

## The signal

Echoes showed a full link only at a lag of 100 ms, and since flows they pass the queued data. The unsent bytes of the transport do not show it either: masts at 17 to 20 Mbit/s had a backlog of 0 to 18 ms, because
the queue stands in the radio. Forwarding by that backlog lost against the uncommitted bytes, with a p99 of 5.4 against 2.4 s.

Each acknowledgement gives the delay of both directions. The least of 100 ms over all paths is the queue of the node's own link. Its median in ms, by the use of the downlink:

| Radio | 45% | 65% | 75 to 80% | 85% | 95% |
| --- | --- | --- | --- | --- | --- |
| Field | 0 | 1 | 6 | 16 | 24 |
| 150 ms, 50 ms of jitter, 5% loss | 3 | 4 | 8 | | |
| 2 Mbit/s | 3 | 8 | 13 | | 19 |

## What each change gains

| Change | Scenario | Without | With |
| --- | --- | --- | --- |
| The link meter uses that queue, so third copies leave the masts | `fleet_saturation`, 40 s, one seed: latency p50 / p99, s | 8.1 / 31.7 | 1.3 / 15.3 |
| Checkpoint intervals triple while a link is saturated | The same | 2.5 / 27.1 | 1.3 / 15.3 |
| Shares follow the backlogs | The same, 30 s, without the two above | 11.9 / 35.0 | 12.0 / 24.4 |
| | A third of `small_disks`, two seeds: drain after the load, s | 44, one unfinished | 31 |
| A trim replaces the copy of a planned change | `fleet_saturation`, 40 s, one seed: p99, s | 36.0 | 25.7 |
| An overtaken poll shows no loss | The same, 12 s: samples of logs with a backlog that could not forward for a "loss" | 65 of 274 | 18 of 283 |
| The forwarder stays | `hot_pipeline`, three seeds: p99, s | 2.5, 2.3, 6.8 | 2.3, 2.3, 2.6 |
| A standby that yields again returns later | The same | 2.7, 2.1, 2.2 | 2.7, 2.2, 1.9 |
| Entries of up to 256 KiB stay in the chain | One source with eight readers, three seeds: results a second | 320 | 385 |
| [Delivery from a follower](follower-delivery.md) | The same, before the last row | 220 | 320 |
| The window covers three round trips | A third of `degraded_radio`, four seeds: mean p99, s | 10.6 | 8.5 |
| A larger idle congestion window on a long path | 18 nodes on that radio, three seeds: latency p99; failover p99, s | 7.1; 2.5, 5.8, 3.0 | 6.0; 3.0, 2.5, 2.3 |

The p99 of single seeds varies by a factor of two, so the small gains are uncertain. The runs with shares also had the rejected estimator of the last table.

**Shares.** They followed the square of the usual rate, and the estimator froze that rate while the log was limited. A log that had been measured during its start kept 13 instead of 59 KiB/s,
and a window of 6 to 20 KiB, which was less than its inputs needed for good. The square of the backlog was no better than the backlog: 36 against 31 s for the drain.

**The overtaken poll.** A forwarded write carries the counter of the last poll, and arrived before the direct writes of a slow path. The owner took those for lost, sent them again, and stopped forwarding for 30 s.
That doubled the load on the uplinks that were full.

## The cost in failover time

30 nodes at the load of `field_small` lose one every 6 s. The slowest failover of nine seeds, in seconds:

| The signal | Slowest failovers | Mean latency p99 |
| --- | --- | --- |
| Off | 0.7, 0.7, 0.7, 0.8, 0.9, 0.9, 1.0, 1.8, 3.6 | 2.4 |
| On | 0.7, 0.7, 0.8, 0.9, 1.0, 2.2, 2.3, 2.5, 3.9 | 2.0 |

The medians are 0.56 to 0.57 s in both. I traced the 2.2 and the 2.5: the owner failed during a planned move, whose target had no log yet. The other slow ones are not traced, so a cost is not excluded.
A cold standby with a tripled interval must fetch more. In `overload_failover`, replays took 1 to 7 s of failovers of up to 9.5 s.

## Real processes

Six scenarios ran at once on 32 cores, at `218ac407` and its parent, with seeds 22 to 26. The host took a fifth of the CPU time in the first two. A sixth run, in which it took over half, had
latency p99s of 15 to 91 s and a failover p99 of 10 s on `degraded_radio`. These figures include the flows and the final snapshots. **Bold** marks a miss.

| Scenario | Figure, s | Before | Target | Seeds 22 to 26 |
| --- | --- | --- | --- | --- |
| `hot_pipeline`; all 240 a second | Latency p99 | 15 | 2 | **3.9**, 1.7, 2.0, 1.7, **2.3** |
| `fleet_saturation`; all 750 a second | Latency p99; the p50 is 1.0 to 1.3 | 45 | 2.5 | **22.8, 5.2, 14.5, 8.0, 4.0** |
| `unequal_links` | Latency p99 | 1.8 to 7.6 | 1.5 | **2.7, 1.9**, 1.2, **1.8, 3.5** |
| `overload_failover`, 70 s | Failover p99 | 33 to 46 | 10 | **11.7, 15.8, 15.9**, 9.0, **13.7** |
| `slow_radio` | Failover p99 | 4.7, 17 | 6 | 4.0, **7.8**, 5.0, **10.9, 9.5** |
| | Latency p99 | 15, 26 | 10 | **10.5, 10.7**, 9.7, **12.1, 15.6** |
| `degraded_radio`, 85 s; ended before its final checks | Failover p99 | 4.6 to 7.1 | 3.5 | 3.4, **4.3**, 3.4, **3.7, 3.8** |

The simulator is milder than `slow_radio`: six seeds had a failover p99 of 2.8 to 4.7 s. The difference is not traced. These are single runs on three cores unless stated:

| Run | Result |
| --- | --- |
| A third of `small_disks`, seed 8 | Delivery is complete 26 s after the load, of 60. |
| 30 nodes at the load and about the churn of `field_peak` | Amplification **3.30**, against 3.2. |
| `large_state`, 100 s, 8 cores; `keyed_state`, 100 s | The slowest failovers took 582 and 537 ms. |
| `large_state`, which needs 2.5 cores, on three that it shared | It missed the delivery deadline. |
| The 30 nodes with a loss every 6 s, which used 2.4 of the three cores | Failover p99 of 16.5 s; not traced. |

## What failed, or was not built

| Option | Result |
| --- | --- |
| The hot standby takes the consumer's place as a follower, and forwards to its owner | Not built. Owner and standby each still receive the input once, so by count it saves no byte. |
| Hot standbys yield one by one while their downlink is saturated | 15.3 against 16.6 s, and `slow_radio` failed over in 4.6 instead of 3.9 s. |
| Dropping second standbys in the rebalancer's round | No gain: the sweep follows within 2 s. |
| Saturation lasts four times as long | 3% fewer bytes, and the same p99. |
| The larger idle window on every long path | `slow_radio` had a p99 of 8.6 instead of 7.6 s. It now needs a measured rate. |
| Larger shares on a long path; a single log may take the node's whole window; forwarded writes of 16 KiB | Within the noise. |
| A remembered peak rate proves at once that another link is slower | A fault of all links then moved a task. The peak now counts only against a lasting overload. |
| Counting a limited log's rate as its usual one when it rises | It recorded catch-ups. The growth of the input backlog counts instead. |

## What stands in the way

- **`fleet_saturation`** starts at 135% of what the usual configuration carries. Detection, consensus and the changes take 7 to 10 s, and the backlog then drains with 15 to 20% of headroom, on the busiest mast with none.
  With no hot standby, no second standby and fourfold intervals from the start, one seed had a p99 of 2.4 s. Those cost failover time on every fleet.
- **`hot_pipeline`** has a median of 1.3 s, and of 0.8 to 0.95 s without loss. At 700 packets a second, each hop waits for a retransmission half of the time. Parity packets would remove most of that.
- A node that returns stays idle for tens of seconds while the rest of its class is saturated.
- The transport divides a full downlink equally among senders, which weakens the shares of logs.
