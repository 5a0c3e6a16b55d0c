# Priorities, and fair shares of a link

## Problem

All data to one peer shared one FIFO lane. A message of 200 bytes waited behind another pipeline's frames, and a pipeline could not be preferred to another.
`S` is the simulator, and `T` the testbed. The *field* radio has 20 Mbit/s, a round trip of 40 ms, up to 10 ms of jitter in each direction and 1% loss.

**Roofline.** A realtime message needs to wait only for the packet that is being sent: 0.6 ms on each link. A result of `priorities` crosses about 12 links one after the other, so
the least cost of an overload is about 10 ms. The target of 150 ms allows 12 ms for each. A bulk pipeline could at best get the throughput of a normal one.

## Flows

| Option | Result |
| --- | --- |
| A stream for each task, with its id in each fragment | Not built. It adds up to 8 bytes to each fragment, and state for each task at the receiver, which needs an expiry. |
| Fair queues in front of the one lane | Not built. A small message would still wait for a started one of 128 KiB, and for its lost packets. |
| **A pool of 20 lanes for each priority and class, which flows borrow** | A flow keeps its lane until its last message is acknowledged, so it stays in order. The lane's id, one byte as before, implies the priority. The receiver knows no flows. |

Replies stay in the old lane, which now precedes the payloads of normal pipelines. So the replies of all logs still share a batch.
Ranks are strict, except that each gets a sixteenth of the bytes that the node has sent since its last turn. That needs no credit counters: the turn of a peer is the node's byte count.

| Latency p99 of `urgent`, ms (S, seeds 1 to 3) | One lane | Flows, without any priority |
| --- | --- | --- |
| `frames_4mib` | 1,244; 1,184; 911 | 609; 623; 561 |
| `frames_16mib` | 859; 821; 856 | 588; 601; 637 |

In those runs the failover of the 16 MiB frames took 31 to 52 s instead of 16 to 21, and that of the 4 MiB frames 5 to 8 s instead of 8 to 17. Each is one sample, of another node; the cause was not traced.

## Where the time went

Priorities in the sender were not enough: the queues that matter are in the radios, which have none. Realtime pipelines on the fleet of `fleet_saturation`, with bulk ones at 1,000 messages a second (S, seed 1):

| ms, p50 / p90 / p99 | Without bulk | Priorities in the sender | With the scavenger |
| --- | --- | --- | --- |
| Queue of an uplink, for each packet | 0 / 0 / 1 | 11 / 53 / 90 | 1 / 7 / 29 |
| Queue of a mast's downlink | 0 / 0 / 2 | 30 / 79 / 99 | 0 / 14 / 44 |
| One write of a realtime log, from sender to handler | 26 / 30 / 99 | 58 / 115 / 265 | 29 / 45 / 137 |

The last column is from runs with faults, and its last row from an earlier tuning. What each change gained, in this order, with six lost nodes in 36 s (S, two or three seeds):

| Change | Realtime latency p50; p99 | Realtime failover p99 |
| --- | --- | --- |
| Without bulk | 338; 720 to 787 | 550 to 709 |
| Priorities in the sender | 928 to 961; 1,948 to 2,190 | 1,888 to 1,942 |
| The scavenger, and priorities in send windows, inboxes, fsync delays and the signals of overload | 442 to 444; 830 to 985 | 632 to 727 |
| Bulk bytes no longer make a realtime log forward through a follower | 401 to 407; 869 to 953 | 659 to 816 |

The scavenger alone took the median from 851 to 426 ms in a run without faults. The other changes of its row were not measured separately.

## The scavenger

Bulk traffic has a rate on each path, which follows the forward delay of each acknowledgement. It is always on: an alarm is sent once an hour, and must not find full queues then.

| Version | Result |
| --- | --- |
| Growth of 10% or 25% in each round trip | The p99 was 791 and 897 ms, against 616 at 3%, with no more throughput. Most paths are idle half of the time, and their bursts coincide. |
| A constant low growth | A path of 600 ms reached 6% of its link in 10 s. The gain now doubles while no sample exceeds the target. |
| A target of 6 ms above the least delay | It is below the jitter: 198 results a second instead of 456. |
| Jitter as the lowest mean delay, capped | On an idle link with 30 ms of jitter, bulk got 2.5% of it. |
| That, and a jump to the mean delay when the rate stays low | It took the queues of others for jitter, and left a normal sender only 53% of a downlink. |
| **Jitter from the change between consecutive samples** | A queue changes slowly, and jitter does not. A dense train hides the changes, so a new path sends one packet in each round trip until it has 12. Alone, bulk gets 78 to 90% of links with 0 to 50 ms of jitter. |
| Ignoring or damping a single sample above the target, for busy CPUs | No more throughput, and about 45 ms more at the p99 (S, six seeds). |
| Decay of the rate while a path is idle; bursts of one or four packets | No difference beyond that between seeds. |

Short queues hide a full link from the signals that save bytes. Bulk logs therefore take the backlogs on their links as that signal, for longer checkpoint intervals and cold standbys.
That took the time for 31,700 messages from more than 84 s to 82 s; without priorities they take 71 s (S, seed 1).

**A bug that it exposed.** With priority changes under random faults, 4 of 200 trials missed their deadline. Their clocks drifted by up to 1%. The drift counted as delay of the acknowledgements, and was discounted until
the path's least round trip was 0, so the scavenger saw a queue of 40 ms for good. The discount is now bounded by the least undiscounted round trip. A bound without a margin also works, but raises the baseline
of jittery paths, and with it their overflow: the amplification of 15 degraded flows passed its test's limit of 1.25.

## Clients

The fork of quic-go has stream priorities, but they are strict, and a connection has one congestion controller and one flow control window. So the Go client uses a connection for each priority, and learns the priority from
routes, which also covers an update. Beside a saturating upload, a round trip of 40 ms takes 79 ms if that is normal, and 43 ms if it is bulk, which gets 87% of the rate (`TestBulkConnectionKeepsShorterQueuesThanANormalOne`).
The Python client uses the kernel's TCP, and is not paced.

## Results

| `priorities`, realtime, ms | Without bulk | With bulk | Added |
| --- | --- | --- | --- |
| Latency p99 (S, seeds 1 to 6) | 691; 732; 647; 701; 654; 733 | 883; 732; 747; 834; 832; 801 | 0 to 192; 112 on average |
| Failover p99 (S, 5 to 8 samples each) | 570; 565; 531; 511; 504; 535 | 634; 658; 568; 627; 654; 610 | 37 to 150 |
| Latency p99 (T, seeds 1 and 2) | 816; 731 | 1,009; 1,042 | **193; 311** |
| Failover p99 (T, 4 to 7 samples each) | 564; 782 | 914; 865 | **350**; 83 |

The testbed ran on eight cores that other work kept 63 to 80% busy, also without bulk, so it neither meets nor refutes the target. With seed 2, bulk missed the delivery deadline by 7 s;
with seed 1 it had 11 s to spare. One earlier run at 1,200 messages a second, on cores that were 56% busy, had 865 and 676 ms, and missed the deadline by 21 s.

On three shared cores (T, seeds 1 and 2), the latency p99 of `urgent` was 530 and 534 ms in `frames_4mib`, and 617 and 641 ms in `frames_16mib`.

## What stands in the way

- Bulk carried only about 300 messages a second in the testbed, against 430 in the simulator. The likely cause is that the lateness of a busy CPU counts as a queue. Receive timestamps of the kernel would remove it.
- Senders that start together still fill a downlink for two round trips. Only the receiver could prevent that, by granting rates.
- Placement does not see a link that only bulk fills.
- A mark in the IP header would let a radio with several queues do the same for `normal` overloads and for TCP. The emulator has one queue, so it was not built.
