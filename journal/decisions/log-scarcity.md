# Logs, deliveries and gateways when the radio, the CPU or the disk is scarce

## Problem

At `bbb3013`, the data plane answered delay with more work. A census of packets on `narrowband` and the logs of a large run on busy hosts showed these loops:

1. Requests to witnesses and replicas were repeated after 110 ms, and then at least once a second, although the transport still held them.
2. Each reported drop or change of route rewound every write in flight to that peer, of all logs, repairs included.
3. A follower that was late for 550 ms cost probes of 11 witnesses, two manifests and a copy of the log, and 10 s later the same again to take it back.
   The large run changed followers 90 times for each repair that finished.
4. Each suspicion cost 66 messages at the witnesses per task, a prefetch of its inputs, and a move of its producers.
5. Each deleted pipeline cost about 15 consensus reads by its witnesses and replicas, and three more to end the suspension of its source.
6. Windows, writes, deliveries and checkpoint intervals were sized for 20 Mbit/s. At 500 kbit/s, one log's window held 4 s of the link.

## Design

[The log's page](../../docs/replicated-log.md#optional-work) has the rules. No safety rule changed. The time until a node is absent grows with the failure timeout T.

- A request repeats after T and two round trips, unless the transport holds it. The first attempt omits witnesses that are Down.
- A reported drop sends a poll, and only what its reply shows to be lost is repeated. The tail and the repair rewind separately.
- A follower whose transport acknowledges is *stalled*, not silent. It is awaited for as long as its replacement and return would cost, which is at most twice the best choice in hindsight.
- Planned changes, claims, bids, prefetches and moves of producers wait while the node is behind. A planned change of followers runs after 30 s anyway, one at a
  time: a consumer that is a follower saves a copy, so deferring it for ever could sustain the overload.
- After a mass failure, repairs of logs with two copies start up to 3 T later. A smaller window per node cannot do that: one write of 16 KiB per round trip
  on 72 nodes is 17 MB/s, more than the repairs had used.
- Below 1 MiB/s, all sizes shrink with the measured rate.

## What each change gains

Simulator; means, with the range of the seeds. Each row switches one change off in the final code, so the others cover for it. The switches were not committed.

**Standing overload of slow links:** the fleet of `TestStandingOverloadOfSlowLinksAddsNoWorkAndDrains`, five times its load for 30 s, four seeds.

| Switched off | Results/s | MB sent | Changes of followers |
| --- | --- | --- | --- |
| Nothing | 36.0 (35-38) | 40.2 | 0 |
| Windows, writes and deliveries that follow the link | 30.1 (26-34) | 44.6 | 2.8 |
| No prefetch and no move of producers at a suspicion | 34.0 (32-38) | 43.1 | 4.2 |
| More lost polls before a node that is behind counts as disconnected | 33.7 (31-36) | 41.6 | 0 |
| The wait for a stalled follower | 34.9 (32-38) | 40.3 | 0.5 |
| No claim while behind | 35.8 (32-38) | 39.8 | 0 |
| Repetitions only after T | 36.1 (34-38) | 38.8 | 0 |
| The short checkpoint interval | 37.4 (35-39) | 37.6 | 0 |
| All of these, the repair window, and the deferral of planned changes | 22.6 (15-30) | 58.5 | 5.2 |

The last three single rows gain nothing here, and short checkpoints cost 4%. They pay in repairs and failovers, of which this case has none. That gain was not
isolated: the logs of `narrowband` are so young that a repair copies about 13 KB either way.

On real processes, the same fleet with eight times its load for 25 s delivered these of about 3,300 messages in 100 s. Its links carry about 3,800.

| Code | Results | Amplification | Moves of clients from a detached node |
| --- | --- | --- | --- |
| Loops 1 to 3 and 5 removed, with the new transport and clients | 1,491 | 17.3 | Not counted |
| Also the sizes, and later changes of the transport | 1,954; 2,298 | 11.9; 11.1 | 94 |
| Also no prefetch or move of producers, and more lost polls | 2,913; 2,628 | 7.5; 7.9 | 26; 35 |

All five runs missed the delivery deadline, which that backlog would nearly miss at full capacity.

**The loss of a zone on a mesh:** `mesh_faults` at half its size with only that fault, three seeds.

| Switched off | Failover p99, s | Latency p99, s |
| --- | --- | --- |
| Nothing | 1.5, 1.8, 2.1 | 1.9 |
| The delay of repairs and planned changes | 2.0, 2.5, 2.7 | 2.3 |
| The delay of optional witness replacements | 1.4, 1.6, 1.8 | 2.0 |

When it was added, the delay of repairs cut the latency p99 from 4.3, 3.3 and 4.1 s to 2.0, 2.5 and 2.2 s. The slowest tasks open their log within 0.9 s, and then wait for
the inputs of their replay and for their first commit, on a backhaul link that is 93% full. That needs local placement.

**Stalls of fsync:** `disk_stalls` without degradation, one seed, before and after the first commit: 226 and 14 changes of followers, 918 and 839 MB, and a latency p99
of 2.75 and 2.96 s. Waiting is slightly slower, and much cheaper. With one hung disk, the slowest result took 3.2 instead of 2.5 s.

**All CPUs at 0.6:** 24 nodes. The first commit raised the results from 80 to 114 a second, and cut the changes of followers from 68 to 7 (one seed). On the final code, which
delivers 146, switching all of it off gives 143. Other changes, probably to the detector and the degradation monitor, now prevent the timeouts that it answers.

**Reads of deleted pipelines:** with the collector's reads batched, `narrowband` still made 436 consensus reads in 84 s. Without those of the suspensions, another seed made 258.

## Real processes

Single runs on a shared 32-core host, shortly before the last fixes. Failover and latency are p50 / p99.

| Scenario, seed | Code | Failover, s | Latency, s | Other |
| --- | --- | --- | --- | --- |
| `narrowband`, 12 | New | 3.4 / 7.5 | 1.2 / 6.2 | Amplification 18.2; 111 packets per node and second |
| `narrowband`, 13 | New | 3.3 / 6.4 | 1.2 / 7.8 | Amplification 18.8 |
| `narrowband`, 15 | New, with them | 3.8 / 9.1 | 1.3 / 7.3 | Amplification 18.2; 112 packets. The slowest successor had a link of 250 kbit/s. |
| `overload` for 165 s | New | | | `goodput_ratio` 0.96, 0.50 with all CPUs limited, and 1.34; no false failover |
| `field_small` for 80 s, 3 | `bbb3013`; new | 0.60 / 0.93; 0.61 / 1.01 | 0.58 / 1.12; 0.58 / 1.10 | Repair p99 6.3; 6.1 s |
| The same, 2, where four of 12 masts are absent | `bbb3013`; new, two runs | 0.65 / 3.7; 0.66 / 5.2 and 0.65 / 2.0 | 0.64 / 3.4; 0.64 / 4.5 in both | Repair p99 11.2; 11.2 and 11.8 s |

With about 30 samples, the failover p99 of `narrowband` is its slowest one. In the traced ones, the verdict came at 2.4 to 2.7 s, and most logs were open 0.3 to 0.9 s later. The rest was a fade or
a second fault of a neighbor, or, as far as the logs show, the wait for the next output of a partition with about one input a second.

## What a small step costs

On `narrowband`, a node sends 9.1 writes, 8.3 replies and 3.5 deliveries a second, where the floor is 11, 11 and 3.4 without any batching. Commit indexes and trims travel in writes,
and empty writes are 0.7 a second. Probes of idle subscriptions and polls of gateways now follow T, and the replies of one fsync are merged. These were estimated and not built:

| Option | Estimated gain | Why not |
| --- | --- | --- |
| One write in flight per log | 5 to 8% of the writes | Few steps arrive within one round trip, and the others would wait. |
| Delay the write of a step without outputs | 3 of 122 packets/s | It needs a second kind of append, and delays the next batch while a node lags. |
| Omit the disk usage from a batch if it is unchanged | 1.4% of the bytes | The receiver would need to know what it has missed. |
| Write manifests to a bare quorum | 3 of 11 messages | It lengthens the tail of each failover. |

## Wrong guesses and failures

- **Deadlines from an inflated measurement.** Five seeds of a run of 2,000 for each kind of trial failed on liveness, with one cause. During faults, T rose to 3 s or more and the round trip to about 10 s, and a
  deadline that was computed then lasted for a minute after they had ended. In one, the delay after a mass failure held back a witness replacement for 13 s, and two more lost disks
  blocked the task for good. A second run found one more, in which T itself had been 5 s. Long waits now store their start or are computed again, retries limit the round trip, and that delay no longer applies to required replacements.
- Counting a witness's reply to a manifest as an answer to a probe saved few probes, and let a planned change choose a node that had just become unreachable.
- Delaying optional witness replacements does not make them fewer under steady churn: 2,274 against 2,265 with one restart every 4 s among 60 nodes. It only moves them out of the failover.
- New seeds found three older bugs. A full disk kept a node from becoming a follower for 30 s after it had space again, because nobody asked it. A write that a forwarder lost reached the other follower only after 4 s, and a former follower that had been written to kept its entries until the next manifest.

## Open

- Of 526 proposals that one run of `narrowband` counted, 226 were the API's confirming reads, and 63 the collector's.
- Required witness replacements start about a second after the loss of one of four zones, beside the last takeovers.
- A follower that gets only forwarded writes does not learn that the owner's window is full until the log has a backlog, so it still prefetches at a suspicion.
- Only the uplink's rate is measured, and it stands for the downlink's too.
- Without a quorum, replicas poll owners once per follower timeout even while they are behind.
