# When few nodes inherit all tasks of a class

## Problem

`soak` failed at `279e66f` (seed 10, `--reduce-wakeups`, one 8-core VM): 13,690 of 1,804,633 results had not arrived at the deadline,
and five tasks were still recovering. The earlier run, at `e3b1e91`, had passed with 61 false failovers. It was not repeated with this seed, so a
regression is not excluded.

For 45 minutes, the median latency was 610 to 660 ms. Then masts were falsely declared failed, in groups. At 3,280 s there were seven such
verdicts within 20 s, on a host at 87% CPU, and two masts were left with 55 and 45 of the 100 last stages. The usual eight take
6 of a mast's 20 Mbit/s. Five minutes later, the busiest still had 24, and the latency had reached 280 s.

A failover ignores the capacity of a link, and takes a second. Undoing it takes minutes: the rebalancer moves one task per node and round,
which is four in 20 s.

## A short reproduction

Take `quorum_loss` with a duration of 90 s, and replace its faults by ten of
`{action: disconnect, select: {hosts_of_stage: yield_map, random: 1}}`, which start at 1 to 10 s and all end at 11 s. The hosts are then only
41 to 69% busy, so the slow recovery is the product's.

| Seeds 1, 2, 3 | Latency p99, s | Delivered by the deadline |
| --- | --- | --- |
| `279e66f` | 110, 46, 112 | yes, yes, yes |
| A node above twice the mean load gets all moves of a round (`2420c80`, removed) | 122, 46, 104 | **no**, yes, yes |

We expected five times as many moves. The busiest mast lost 5 to 11 tasks per 20 s instead of 3 to 5, and its tasks delivered no sooner. A moved
task still needs its log and its inputs, partly from the overloaded nodes.

## Causes

We logged each stall of the event loop, and each sender's queue to the masts.

| Cause | Evidence | Fix |
| --- | --- | --- |
| The memory limit made collections run back to back. This probably caused the false verdicts. | The collector had 39% of the masts' CPU time. One stall of 497 ms held seven collections. | The limit rises while the collector uses over 10% of the time, and the inbox yields after 20 ms. The masts' CPU time fell from 125 to 83 s, in a run that also shed standbys. |
| The rebalancer skipped tasks at `MinLoad`, which half of them are, and flapping targets, which the returning nodes are. | Two masts kept 24 tasks each after 140 s. | A node above twice the mean sheds up to 16 tasks and 16 standby roles a round. |
| Senders queued data that they could not withdraw. | 37 MB waited for one mast, and a replay waited 40 s for 33 inputs. | On a congested path, each log and subscription has one message in flight. |
| A slow fetch asked the next source after 4 s. | 14 of 27 MB of read replies were duplicates. | A large fetch stays for 16 s with a source that answers probes. |
| A moved task kept its old owner as the third replica. | A mast with 13 quiet tasks still received 1.3 MB/s of appends. | An overloaded substitute yields to a node with half its load. |

Each row adds to the one above, and is one run of seed 1. The changes were not measured alone.

| Change | Latency p99, s | Packets dropped at the worst link |
| --- | --- | --- |
| Start | 116 | |
| Shedding tasks | 58 | 42,481 |
| Shedding standbys; the collector | 52 | 59,545 |
| The same, with a duration of 50 s and unpinned nodes from here on | 45 | 43,161 |
| Appends and deliveries wait in their logs | 31 | 24,655 |
| The 16 s; four logs fetch at a time | 34 | 7,142 |
| Replacing overloaded substitutes; six logs fetch at a time | 26 | 8,565 |
| The review's corrections, without that limit | 26 | 19,909 |

## Wrong guesses

- That moves were too slow. After shedding, a mast with 16 quiet tasks stayed stalled for 40 s, behind obsolete messages.
- That the duplicates were repeated appends. They were read replies, which the first trace did not distinguish.
- That fetches should take turns (`9c07212`, removed). It gained no latency, and six stalled logs delayed a seventh by 32 s.

A second model reviewed the changes. It found that delay; that read replies could starve appends on a congested path; that
shedding would take 300 ms a round at 10,000 nodes; and that two equally loaded substitutes could alternate. `9a9db9d` fixes them.

## Result

Seeds 505, 506 and 507 ran alternately, on 8 cores each with `--reduce-wakeups`. No run had a violation.

| Figure | `97b20cf` | `92e57d6` |
| --- | --- | --- |
| Reproduction: latency p99, s | 92, 109, 68 | 27, 25, 22 |
| Reproduction: latency p50, s | 27, 24, 13 | 0.7, 0.8, 0.7 |
| `quorum_loss`: delivery after the power cut, s | 33.5, 19.6, 32.1 | 13.5, 14.3, 12.9 |
| `quorum_loss`: submissions after the power cut, s | 3.3, 3.2, 4.8 | **6.1**, 3.6, **5.5** |
| `degraded_radio`: failover p99, s | 4.8, 4.8, 5.4 | 5.5, 4.6, 5.8 |
| `degraded_radio`: latency p99, s | 12.9, 25.4, 15.1 | 16.2, 10.6, 9.5 |
| `field_small`: failover p99, ms | 1,014, 992, 1,029 | **1,050, 1,178, 1,107** |

The two bold rows are worse, and were not traced. The collector's allowance can add about 8 MiB to the largest RSS.

`soak` passed at `a5a7d9a` with the failed run's seed and flag: 4 false failovers instead of 44, and a largest latency of 14 s instead
of 283. It ran on another machine, at 61% CPU instead of 69%.

## Not tried

- Refusing a failover to a node far above the mean of its class. That costs availability when the survivors could have carried the task.
- Stopping the standbys' input caches on a full link. They are about 30% of a mast's downlink.
- Fair shares of a downlink among 40 senders. Those that take its queue for path length get about five times the others' rate.
