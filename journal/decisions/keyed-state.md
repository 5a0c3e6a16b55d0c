# Keyed state

With 32 MiB of snapshot state, a failover took 21 s at the median: restore and replay grow with the state. State that the
runtime stores needs neither.

## What is replicated, and where it is stored

| Store | Flash writes | Other costs |
| --- | --- | --- |
| Pebble on each replica | The log, a flush, and one per level | Its goroutines cannot run in the simulator. It needs its own transfer, rollback detection and repair. |
| Pages in the WAL of each replica (not built) | The log, and a 4 KiB page per 256 B write | Its own transfer, rollback detection and repair. |
| The replicated log itself (chosen) | The log, and a third more | A replica is about 4 times the state, and more during the first pass. |

Compaction copies one byte per three bytes of steps. A threshold on the log's size would instead copy a cold state in one burst.

[`benchmarks/keyedstores`](../../benchmarks/keyedstores) builds both stores on one replica, each with both policies: logging every
step's writes, or only the changed entries after every 30 steps, which is a checkpoint interval of 128 KiB. It has the real WAL and one
commit per step, but no network, transfer or recovery. Each step reads and rewrites one entry; keys have a Zipf
exponent of 1.1. Pebble has a 1 MiB memtable, a 4 MiB cache and no WAL of its own. *Radio* is the record, which each of the
two followers receives. All figures are per step, and ranges cover three runs on an 8-core VM with other load.

The roofline is the output and the write, sent once and committed in whole pages. Its CPU and RSS are those of a log without state.

| 128 MiB, entries of 256 B, outputs of 4 KiB | Radio, B | Flash, B | RSS, MiB | CPU, µs | Stored, MiB |
| --- | --- | --- | --- | --- | --- |
| Roofline | 4,372 | 8,194 | 19 | 134-135 | 128 |
| **Log, every step** | 5,855 | 10,580 | 30-31 | 304 | 539 |
| Log, changed entries | 5,854 | 10,793-10,876 | 30-31 | 372-376 | 539 |
| Pebble, every step | 4,391 | 13,603-18,004 | 30 | 404-428 | 153 |
| Pebble, changed entries | 4,391 | 18,215-18,239 | 30 | 452-456 | 153 |

| The same with outputs of 32 B | Radio, B | Flash, B | RSS, MiB | CPU, µs | Stored, MiB |
| --- | --- | --- | --- | --- | --- |
| Roofline | 304 | 4,097 | 18-19 | 189 | 128 |
| **Log, every step** | 432 | 7,898 | 106-115; [now 48](#memory) | 432-439 | 214 |
| Log, changed entries | 430 | 7,598-7,717 | 103-111 | 324-331 | 213 |
| Pebble, every step | 324 | 13,874 | 30 | 375 | 153 |
| Pebble, changed entries | 323 | 9,258-14,151 | 30 | 360-391 | 153 |

| Other sizes, outputs of 4 KiB | Radio, B | Flash, B | RSS, MiB | Stored, MiB |
| --- | --- | --- | --- | --- |
| 13 MiB: log, every step | 5,853 | 10,701 | 20 | 54 |
| 13 MiB: Pebble, every step | 4,390 | 10,373-10,517 | 28-29 | 14 |
| One value of 16 KiB per key: roofline for logging every step | 20,500 | 24,576 | | 16 |
| Log, every step | 27,368 | 31,414 | 19 | 46 |
| Log, changed entries | 20,994 | 25,051 | 23 | 43 |

The CPU column includes fsync and followed the VM's load, so it ranks nothing. On tmpfs, with the later changes below, the first
table's roofline, log and Pebble took 53, 200 and 147-175 µs.

- **Every step's writes are logged.** Combining them saves nothing for small entries, which rarely repeat within 30 steps, and 23%
  for large, busy values. It would need a replay, and with it determinism, old code and upstream logs.
- **The log is the store.** Pebble would send 25% fewer bytes, because its compaction is local, and needs 28% of the
  disk, so a new replica would be complete over three times sooner. It writes 1.3 to 1.7 times the flash at 128 MiB, and that grows with the state.
  The deciding reason is not in the table: the log already survives stale disks, damage and fencing, all under the simulator.
  Pebble would need a second replication protocol outside it. If the radio becomes the limit, that 25% is the next gain.

## Failover

The first form read the whole retained log on any new owner that had not prepared it. With 128 MiB on the radio of `keyed_state`, the
median failover was 712 ms, but the slowest 186 s, and two tasks ended with a backlog. The slow cases all assigned a task to
a node without the log: a new standby that was still under repair, or the target of a planned move. The mistake was to weigh the
replica's size lightly.

Now owners report which replicas are complete, and placement prefers them. Both followers prepare the directory. A replica that
returns with its disk, even a stale one, gets its role back and receives only what it lacks:
`TestReturningReplicaReceivesOnlyWhatItsDiskLacks` counts those bytes. That holds until its successor has received more of the log.
The six losses of `keyed_state` remove 13 to 23 replicas, each of 200 to 500 MB. They add about 210 to 510 MB of traffic in all, which
includes 20 s of repair to each successor.
[Performance](../../docs/performance.md#keyed-state) has the results.

Not tried: fetching records without their outputs; logging the directory, so that values can be fetched on demand. A node that is no
replica therefore still needs minutes.

## Memory

The first runs of that form had a largest RSS of 92 and 114 MiB, with profiling. The limit is 96.

The first guess was the filling of the state, but a trace showed at most 56 MiB then. The large nodes were those that had
returned. Each loaded its directory from the log, allocated over 160 MB/s, and so put the collector into its
[busy mode](node-memory.md#collector), with a live heap of only 16 MiB.

| Change, in order | Effect |
| --- | --- |
| Update pages in place, and decode writes without their outputs. Loading had allocated 4.3 times the log. | Most loads stayed below the threshold, but one still reached 116 MiB. A start, which reads every entry, reached 89. |
| Buffers for disk reads do not count as load. | 59 MiB in three runs; 55 to 58 with all changes. |
| The WAL compacts a segment in parts of 1 MiB, unless it is short of files. | With a disk limit of 8 GiB, segments have 16 MiB, and old ones are almost all live. The benchmark with small outputs fell from 121 to 48 MiB. |

Pacing the load was rejected: it would leave a standby unprepared for longer. The WAL's index still takes 24 B per record, or
about 3 MiB per replica of 128 MiB with outputs of 4 KiB.

## Rate

`BenchmarkTaskRate` with a Python counter first handled 7,500 messages a second with 10,000 keys. With records limited to 32 writes,
a VM handled 17,900, and 12,900 with 100,000 keys. The Python side was the wrong suspect: a step takes 12 µs
there, and the process was idle half of the time. The event loop was 68% busy, and two fifths of that scanned pages of the
directory. A small step earns the copy of about two entries, and each copy is looked up twice.

| Change, in order | Share of the event loop, with 100,000 keys |
| --- | --- |
| Pages of 256 B in memory, and offsets for a binary search in those on disk | Scans: 42% before, 10% after |
| A read allocates only its own write of the record | Decoding: 17% before; not profiled after |
| Fewer calls in Python's codec | About 1 µs of its 12 |

Alternating runs of 300,000 messages on one VM, whose speed halved during the second pair:

| Messages a second | 1 key | 10,000 keys | 100,000 keys |
| --- | --- | --- | --- |
| Before | 34,854; 18,444; 18,522 | 20,533; 13,306; 11,986 | |
| After | 34,902; 38,260; 19,595 | 26,779; 27,354; 14,788 | 27,739; 21,014; 13,502 |

So the target of 20,000 is met on a host at full speed, and missed at half speed even with one key. The loop and the task still take
turns, so overlapping compaction and appends with the next batch is the next gain. Buffering Python's results would save a system call
per step, but the node could then not tell which step had crashed the process.
