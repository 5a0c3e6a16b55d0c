# Keyed state

With 32 MiB of snapshot state, a failover took 21 s at the median: restore and replay grow with the state. State that the
runtime stores needs neither.

## Options

Only the chosen design was built. The figures in this section are computed, not measured.

| What is replicated | Radio | Failover |
| --- | --- | --- |
| Each step's writes (chosen) | 256 B beside a 4 KiB output: 6%. A busy key pays for every write. | Runs no task code. |
| The changed keys, at each checkpoint | Saves at most those 6%; much more for large, busy values. | Replays, so it needs determinism, old code and upstream logs. |

| Store | Flash writes | Memory | Other costs |
| --- | --- | --- | --- |
| Pebble on each replica | The log, a flush, and one per level | Bounded by its caches | Its goroutines cannot run in the simulator. It needs its own transfer, rollback detection and repair. |
| Pages in the WAL of each replica | The log, and a 4 KiB page per 256 B write | 24 B per page | Its own transfer, rollback detection and repair. |
| The replicated log itself (chosen) | The log, and at most a third more | Key, name and about 8 B per entry | A replica is about 4 times the state, and more during the first pass. |

The log already survives stale disks, damage and fencing, so the chosen design adds no replication protocol. Compaction
copies one byte per three bytes of steps. A threshold on the log's size would instead copy a cold state in one burst.

## Measurements

One run of each size, concurrently, on 24 nodes with 20 Mbit/s and 40 ms, on tmpfs; the host was 60% busy. Four tasks
received 120 messages of 4 KiB a second in total. Each message read and rewrote a uniformly drawn entry of 256 B. An owner
was lost every 60 s, four times. The checker follows one hash chain per task, so a temporary workload kept all entries
under one key, and filled them during a warmup of 270 s. At 128 MiB, two tasks finished that only after the first fault.

| State | Median failover | Slowest | Largest RSS | Largest disk | Radio amplification | Checks |
| --- | --- | --- | --- | --- | --- | --- |
| 13 MiB | 640 ms | 13 s | 57 MiB | 236 MiB | 4.45 | Passed |
| 128 MiB | 712 ms | 186 s | 83 MiB | 660 MiB | 6.69 | Failed: two tasks had a backlog at the end, one still recovering |

The amplification includes repairs, so it does not show the steady cost. A prepared standby was ready 8 ms after its
assignment. The slow cases all assigned a task to a node without the log:

- The new standby was still under repair 60 s later, and was chosen although the other follower was complete and eligible.
- A planned move, 5 s after a failure, went to a node that was no replica.

The mistake was to weigh the replica's size lightly. A new owner reads the whole retained log, outputs included, before
its first step. Untried remedies: assign only to complete replicas; fetch records without their outputs; log the
directory, so that values can be fetched on demand.

`BenchmarkTaskRate`, one run of 200,000 messages on a shared host, in messages a second:

| Python counter | 1 key | 10,000 keys in rotation |
| --- | --- | --- |
| Stateful | 39,987 | 38,486 |
| Keyed | 46,177 | 7,520 |

The last figure misses the target of 20,000, and has not been profiled. Each message there reads one record from the log
on the event loop, because there is no cache of values.
