# One recovery budget per receiver

## Problem

Each log ran a delay-based controller per follower, on top of the transport's. Fifteen owners that repaired to one node each had
at least 48 KiB in flight, and a planned move ranked like a repair.

## Options

The receiver states each log's window in its replies. Copies are still pushed, so old nodes need no new message.

- A fixed budget of 128 KiB failed two existing tests: it limits a fast link with a round trip of 40 ms to 3 MB/s.
- **What the link has delivered in 75 ms**, at least 96 KiB, needs no baseline of latency. Both designs have four constants.

Failover p99 of the simulated `double_loss`, in seconds:

| Variant | Seed offsets 0 to 3 |
| --- | --- |
| The delay controller | 2.3, 2.0, 2.4, 2.5 |
| The budget, with cache fills after repairs | 3.0, 2.8, 2.9, 2.1 |
| The same with 60 ms and 48 KiB | 2.4, 1.6 |
| **The budget, with cache fills beside repairs** | 1.7, 1.8 |

The strict order was a wrong guess: a second loss finds the standby without its cache. The last two rows were not combined.

`field_small` for 90 s, seeds 2 and 3, with the strict order. The host was 39% busy for the first row, and 74 and 50% for the second.

| | Failover p99, s | Catch-up p99, s | Repair p99, s |
| --- | --- | --- | --- |
| The delay controller | 1.7, 1.1 | 9.2, 5.5 | 8.5, 6.5 |
| The budget | 3.2, 1.3 | 4.8, 3.9 | 8.9, 6.2 |

## Entries that were fetched twice

With the transport model, a read left a source after 220 ms and asked the other too. The guess was that a full downlink delayed the
answer to its probe, but waiting while any reply is in transit did not suffice. The timeout also had to cover a handshake.
