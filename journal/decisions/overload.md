# Overload: backpressure by lag

## Problem

With every node at 0.6 of its CPU time, the simulated fleet delivered 5 of 200 results a second. A count of messages by type showed why.
Within 0.5 s, data waited 300 ms for the event loops. Owners then probed their followers and witnesses, and replaced 77 followers in 5 s.
All of that is urgent traffic, which has strict priority, so data was never served again. Timeouts did not react in time: they followed
an average of urgent messages, which pass the queue that grows.

## Design

- A node's *lag* is the age of its oldest queued data, beyond 40 ms. It needs no average and no baseline, and ends with the queue.
  Every timeout that uses the response time includes it, now also those of `replog`. Followers report theirs in each batch.
- While a replica lags, a task has one batch in flight. That is the producers' credit: their windows follow the acknowledgements.
- A late follower is probed after half the timeout, and stays while it answers. This replaces an allowance for queued bytes and a
  special case for a full uplink.
- A poll with a fresh counter follows late writes, so its reply shows exactly which were lost.
- A hot standby of a small state goes cold while its owner's link is saturated.

## Options in the simulator

24 nodes, 20 s, one seed; mean results a second. Changes to other parts of the node lie between the groups. Unrelated changes move a figure by about 10%.

| All CPUs at 0.6 | Results/s |
| --- | --- |
| Start | 5 |
| One batch in flight on the node's own lag, with the pause and a smaller window | 5 |
| Also the followers' lag and the new rules for late followers, without extra probes by `degradation` | 20 |
| **Also all timeouts follow the lag** | 89 |
| The same in a later group | 83 |
| Without the limit of one batch; without the smaller window; without the pause | 72; 104; 94 |

| CPUs at 1.2, six times the load | Results/s |
| --- | --- |
| With the pause and the smaller window | 366 |
| Without the limit of one batch | 291 |
| **Without the pause and the smaller window** | 370 |

| Four times the load on the links | No pause | Upstream pause |
| --- | --- | --- |
| Hot standbys | 352 | 414 |
| No hot standbys | 524 | 548 |

With standbys that yield and no pause, that load gives 471. [The plot](../../docs/performance.md#overload) has the whole curve.

**The upstream pause** was rejected, and never committed. A task whose window was full asked its upstream tasks to pause for as long as its
queued inputs would last. It gained 18% in the simulator, but nothing on real processes, and needed a message and two constants.

**A retry budget** was not built. In the simulated overload, probes and empty writes fell from 300 to about 55 a second, against
450 acknowledged writes. A poll backs off exponentially, and all logs share one probe per node.

## Real processes

Single runs of 60 nodes on 8-core VMs, whose speed varies. One VM is too small for the burst: it was 65 to 91% busy on average.
The short runs have only one fault of `overload`.

| Run | VMs | Version | `goodput_ratio` | False failovers |
| --- | --- | --- | --- | --- |
| Burst | 1 | Lag; also the pause; also no hot standbys (three seeds) | 1.42; 0.66; 1.91 | 0; 7; 0 |
| Burst | 1 | Standbys yield, on a host 80 and 91% busy | 4.10, from a disturbed baseline; 0.39 | 8; 6 |
| Burst, seed 1 | 3 | Before; this design | 1.52; 1.71 | 0; 3 |
| All CPUs at 0.6, seed 1 | 1 | Before; this design | 0.06; 0.09 | 0; 0 |
| `overload`, seed 17: three masts, all CPUs, burst | 1 | Lag and the pause | 0.88, 0.15, 1.12 | 0 |
| The same | 3 | This design | 0.78, **0.05**, **1.33** | **2** |

The targets are 0.3 with all CPUs limited, 1.8 in the burst, and no false failover. **All three are missed.** No run broke a promise.
An earlier run on one 32-core host had 0.52 and 1.70. `limit_cpu` is relative to a node's usual use, so hosts cannot be compared.

| `small_disks` | VMs | Slowest repair, s | Results missing at the deadline, of 240,300 | Amplification |
| --- | --- | --- | --- | --- |
| Before, seed 8 | 1 | 51 | 468 | 4.33 |
| Lag, the pause and the [new repair limit](disk-admission.md#three-later-faults) | 1 | 16 | 2,545 | 4.42 |
| No pause; standbys yield | 1 | 21 | 6,511 | 4.44 |
| The same on a later tree | 2 | 13 | 2,726 | 4.39 |
| **This design, seed 9** | 2 | 20.6 | 0 | 4.26 |

The first four runs fail, because the busiest pipelines are still draining at the deadline. The last passes with 4 s to spare. None broke P3.
In the three runs before it, a poll also suspended forwarding; the last has another seed too, so the cause of its pass is unknown.
`53e6b59` passed with an amplification of 4.06 and a margin of 10%.

## Lost writes

Seeds 68 and 465 of `replog`'s `TestRandomFaults` failed at `b049be8`. In both, a write to a follower that answered probes was lost,
and the owner waited 4.5 s before it asked. Later changes moved the seeds without a fix. The poll asks after one follower timeout.

## Long timeouts after an overload

A voter learned from the silences of an overload, and kept them for ten minutes or 40 further samples. Those that it sees while
it is short of CPU time itself now expire after 10 s. An idle voter still learns from overloaded nodes.

## Wrong guesses

- That admission was the missing part. Alone it changed nothing, because the collapse was complete before any window had filled.
- That the simulator predicts real processes under a CPU limit. They gain almost nothing. A guess: their queue is in the socket and in
  the Go scheduler, where the lag does not see it. That was not traced.

## Open

- At 0.4 of the CPU time, the simulator still delivered nothing: heartbeats, probes and relay checks exceeded the limit by themselves.
- Standbys rarely yield in `small_disks`, where disk quotas and not windows limit the logs. Deliveries were 2.99 GB with and without it.
- The lag of [overloaded survivors](overloaded-survivors.md) was not measured again.
