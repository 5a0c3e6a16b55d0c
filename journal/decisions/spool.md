# Spooling on the vehicle's node

## Problem

A drone that was out of range for 307 s captured about 135 of its 1,535 frames: a publish needs three nodes. Four clients need
the same remedy, so it belongs in the node. The difficulty is exactly-once delivery from a single disk that may be an old copy.

## Where the messages are

| Option | Outcome |
| --- | --- |
| Files of their own | Rejected on paper: a second format, scrub and fsync, and nothing that the simulator runs. |
| One queue per partition | Rejected on paper. Clients would need the partitioning hash, and a request would span several streams. |
| **One queue per source stage, in the WAL** | Chosen. The upload divides it into partitions. |

The WAL discarded everything but log entries after the corruption of a vote. It now keeps the spool too. A batch holds at most 16 KiB,
with 1 KiB added per message, and counts at least 4 KiB. The first bound keeps the upload's smallest unit short for a slow handler; the
second bounds the index in memory at 131,000 batches for the default limit.

## The name under which a spool uploads

| Option | Outcome |
| --- | --- |
| The client's producer name | Rejected on paper. A camera script without a name would add a producer per frame. |
| One name per run of the node | Exact after any rollback, because a run's messages never fork. But each reboot adds a producer for ever, and a lost disk or a lost run leaves no trace to report. |
| One name per node, and the task logs the ids of the latest runs | Exact for copies that are only a few reboots old. It changes the log format, and older copies still need the next option. Not built. |
| **One name per node; hold what is undecidable** | Chosen. It needs no change in the task, and works with owners of protocol 1. |

A session reads each task's sequence number and hash, and hashes its own messages up to that number. If they agree, the rest is unsent.
If not, the task has messages that this disk never saw. The fork is at some start of the node, and nothing says which: runs before it were
uploaded, and runs after it were not. Only the unsent messages of the running process are certain. They continue after the task's position, and
each earlier run becomes a held spool. The cost is a command from the operator if a drone reboots again between a restore and its next contact.

Stopping the whole upload at a disagreement would have been shorter, and would keep the order. But a restored disk almost always has a few
messages that were not yet trimmed, so each restore would stop a camera's delivery until an operator came.

A held spool, a spool of a deleted pipeline and the report of a loss are one type, with the two commands `release` and `discard`.

The comparison must stop at the messages that may have been sent. Otherwise a camera that sends equal payloads after a rollback would have its
new messages taken for uploaded ones. Equal payloads from an earlier run after the rollback were indistinguishable until [LOSS-28](../bugs/loss-28-equal-messages-after-rollback.md).

## Who can report a loss

The task, if it has later messages. The observers of the disk marks, if the node was in range after the copy. The client, through
`min_spooled_count`. If the node stays out of range from the copy to the restore, and the client restarts without its count, no party
knows. Reporting every unclean restart out of range would cover that, and would fire at each battery change.

## Pacing

Simulated 20 Mbit/s links, 15 MB per drone, and a live producer of the same task, whose median is 102 ms without an upload:

| Window | 1 drone: MB/s; median; p99 | 4 drones |
| --- | --- | --- |
| Fixed, 4 MiB | 1.40; 2,102 ms; 2,672 ms | 1.41; 8,150 ms; 10,604 ms |
| 16 KiB, and the recent rate for the least latency plus 100 ms | 0.70; 180 ms; 304 ms | 0.98; 277 ms; 542 ms |
| **The same with 50 ms** | 0.57; 159 ms; 276 ms | 0.98; 245 ms; 428 ms |

All three use the bulk class, which alone does not help here: the queue is in the task and its log, behind the link. The window costs 60% of
one drone's rate, and more in the testbed, at about 0.3 MB/s. We take jitter and loss for the cause, because they put the usual latency above
the least; that was not traced. Nothing paces the upload by the lag of later stages.

## Results

`scenarios/out_of_range.yaml`, one 8-core VM per run, with data on tmpfs:

| Seed | Spooled; missing | `spool_ms` p50, p99 | Other pipelines: p50, p99 | During uploads |
| --- | --- | --- | --- | --- |
| 1701 | 16,599; 0 | 23, 68 | 291, 627 | 309, 618 |
| 1702 | 15,928; 0 | 23, 61 | 298, 643 | 315, 698 |
| 1703 | 16,426; 0 | 23, 73 | 295, 623 | 323, 632 |
| 1704, with stale and empty disks and new nodes | 16,172; 2,664 | 23, 58 | 299, 663 | 350, 1,099 |

No run broke a promise. In the last, each loss was reported, or its node was replaced out of range and never returned. We did not find out why its
p99 during uploads is higher; it also had the most failovers. The largest `spool_ms`, 85 s, was a call in progress at a power loss of that length.

`TestSpoolUnderRandomFaults` passed 2,999 of seeds 1,000 to 3,999. In seed 1471, the voters had shrunk to four and then lost two disks, which needs a
forced recovery. The trial now forces one in that case, as the other trials do, and the seed passes.

## Clients

The CLI first flushed before each read of its input. A pipe returns 64 KiB, so it paid one fsync per 16 messages of 4 KiB, and spooled 1,700
a second against 11,100 in Go, on a busy host. It now reads ahead during the fsync: 16,400 against 19,800, on a VM. Python is the slowest,
at 28 to 55% of Go's rate in batches, and still far above any radio.

## Wrong guesses

- A node refused to start on a machine without an IP address, which is how a drone with DHCP boots out of range. It now advertises 0.0.0.0 until its first lease.
- A test suspended the other nodes to take a drone out of range. The first uploads waited in their sockets, and committed when they continued.
- The first latency test let its producer choose any node, also an isolated drone, so that its baseline was 1.4 s in one case and its bound meant nothing.
