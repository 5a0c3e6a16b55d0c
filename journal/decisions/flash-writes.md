# Fewer bytes and fsyncs on the flash

## Problem

On `flash_wear` a node wrote about 1,050 kB a second in 72 fsyncs. The target is 750 kB. **It is missed.** One run each, with `--realistic-runtime` on three cores of a shared host:

| `afdec1ba` → now | kB per node and second | Fsyncs | Latency p50; p99, ms |
| --- | --- | --- | --- |
| tmpfs, seed 1 | 1,040 → 915 | 73 → 46 | 582 → 594; 930 → 963 |
| ext4, seed 901 | 1,045 → 937 | 70 → 47 | 586 → 599; 1,025 → 1,015 |

A replay of a longer run gives 842 kB after seven minutes. Temporary counters in the WAL gave these parts, in kB per node and second:

| | Entries | Other records, markers | Padding | Compaction | Prewriting | Total |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 601 | 18 | 261 | 102 | 77 | 1,059 |
| With delayed fsyncs | 601 | 15 | 163 | 68 | 84 | 931 |

## Roofline

Three copies of each stage's output are 409 kB. The entries are 601, because they also hold the published inputs, the checkpoints and their own headers.
No page that holds a synced record [may be written again](disk-damage.md#torn-pages), and a message of 4 KiB with its headers just exceeds a page. So each commit pads 3.5 kB,
and the limit for the WAL is **616 kB plus 3.5 kB for each fsync**. 750 kB allows 38 fsyncs a second, with no compaction and no prewriting.

## A longer interval between commits

`Store.SyncWithin` lets a caller say how long its fsync may wait for others. Means of six simultaneous runs of 25 s, on a quiet 32-core machine:

| Delay of the owner; of a follower | Fsyncs a second | Latency p50, ms |
| --- | --- | --- |
| None | 73.5 | 572 |
| 30 ms; none | 62 | 572 |
| 30 ms; 5 ms | 56 | 579 |
| **30 ms; 10 ms** | 48.5 | 587 |
| 30 ms; 20 ms | 38.5 | 611 |

The owner's delay is free, because it waits a round trip for its followers anyway. The last row would save another 35 kB a second, but exceed the 33 ms that the latency may rise.
The delays are three quarters and a quarter of the round trip, at most 40 and 10 ms. They apply only where they pay:

- The node stores enough entries that half of the delays would be shared. A quiet node never waits.
- No recovery, preparation, new manifest or repair waits. Nor does any other record, and its fsync takes the waiting entries along.
- The delay is at least 2 ms, and the node stores under 4 MiB a second. **We had expected the round trip alone to exclude loopback.** But queues lengthen it under saturation,
  and the first version published 20,200 to 22,700 messages a second against 22,400 to 24,000. It is now 39,800 against 39,600, on another machine.

Six simultaneous pairs of `field_small` for 55 s, with `--realistic-runtime`, seeds 30 to 35, and 47 to 136 failovers each:

| | With the delays | Without |
| --- | --- | --- |
| Fsyncs; bytes; CPU | 0.67; 0.93; 0.98 | 1 |
| Latency p50, ms | 610, 606, 586, 590, 593, 584 | 589, 593, 566, 573, 582, 569 |
| Latency p99, ms | 1,709, 1,221, 987, 1,100, 1,042, 1,018 | 1,733, 1,117, 1,004, 1,074, 1,034, 1,027 |
| Failover p50, ms | 644, 629, 585, 625, 628, 623 | 631, 619, 576, 629, 664, 613 |
| Failover p99, ms | 1,713, 1,038, 892, 778, 1,060, 920 | 1,472, 780, 770, 857, 1,009, 941 |

The means of the failover p50 and p90 differ by 2 ms at most. The p99, which is one of the two slowest samples, is higher in four pairs, by more than any delay. We did not find a cause,
and six pairs do not tell that from chance.

## Compaction and prewriting

By bytes, 25% of the records live for over 20 s, 15% for over 30, 4% for over 50, and 1% for over a minute. The log held about 30 s, and compaction copied the rest. A longer log
needs no copies, but each new file is first written with zeros. Also, the log's length varies with the checkpoints, so spare files were removed after 30 s and then written again.

We recorded the calls of the twelve stores, with the delays above, and replayed them through each policy. Figures are total (prewriting, compaction), in kB per node and second.

| Policy | 55 to 115 s, which the scenario measures | 400 to 740 s of another run | Mean peak, MiB |
| --- | --- | --- | --- |
| Before | 912 (64, 66) | 888 (19, 75) | 44 |
| Spare files stay for 5 minutes | 912 (64, 66) | 868 (0, 76) | 44 |
| And the log grows at once, until a segment is at most 1/16 live; not kept | 994 (192, 20) | Not run | 54 in the short run |
| And instead, copies wait while there is a spare file | 900 (64, 54) | 857 (0, 65) | 44 |
| **And the log grows by a quarter of what was copied** | 903 (69, 51) | 842 (11, 38) | 50 |

Growing at once was the first idea, and costs a short load more than it saves. The last policy was still growing at 740 s. The extra garbage is at most 64 MiB, which a start
must read, and an eighth of the disk limit. A node that is short of files compacts as before. The format, and so the behavior in a power cut, is unchanged.

## Not built

| Idea | Why not |
| --- | --- |
| `fallocate` instead of zeros, also at low rates | The testbed would count 64 kB less, but ext4 would commit its journal in each fsync, which writes several pages. |
| Padding to 512 bytes | A power cut can destroy the whole page. |
| Writing the last page alternately to two places | A commit of 4.3 kB still writes two pages. |
| Filling the padding with checkpoints, copies and the owner's entries | It could save most of 163 kB. Records would span batches, and no longer become durable in call order. |

A first stage's log stored both the published input and the output; [it no longer must](packets-per-message.md).
