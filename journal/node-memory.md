# A node's memory

## Problem

The largest RSS on `field_peak` was 93 MiB, and 81 in the next run. The limit is 64.

The executable's resident pages take 23 MiB and the runtime about 3. Six profiled nodes had 8 to 19 MiB of live heap, and
the default collector doubles that. The largest live items of a mean node were pipeline specs (3.6 MiB), one regular
expression (1.3), task records (1.0) and the transport's peer table (0.9).

## Collector

| Option | Assessment |
| --- | --- |
| A lower `GOGC` | Rejected on paper. It costs CPU on the small heaps that need no saving, and on the large ones. |
| A fixed `GOMEMLIMIT` | Rejected on paper. A task with a larger state would make the collector run continuously. |
| A soft limit of 36 MiB that stays at least 25% above the live heap, and has no effect from 48 MiB of it | Chosen. |

While a node allocates over 160 MiB/s it uses `GOGC` 400. That setting used to follow the interval between collections,
which the limit itself shortens. The first version did not bound it, and nodes averaged 417 MiB after ten messages of
16 MiB. With at most 128 MiB of garbage they averaged 143. The tuning starts after the node has read its stored entries,
because that would count as such a period.

The policy has a cost. `BenchmarkMessages` ran with it and with `GOGC=100` at the same time, on a saturated host:

| Messages, sum of the four steps | Node CPU s, `GOGC=100` | With the policy |
| --- | --- | --- |
| 100,000 of 100 B | 6.8 | 6.6 |
| 10,000 of 4 KiB | 7.1 | 5.8 |
| 64 of 1 MiB | 11.9 | 13.0 |
| One of 16 MiB | 4.3 | 4.9 |

## Live heap

- Records share equal label, constraint and config maps, and the conflict index stores only the coordinators that used
  a key. Neither was measured alone.
- On an overloaded host with 100 nodes and 1,000 pipelines, the four largest heaps belonged to voters, and each held 9 MiB
  of answers to fetches. A lagging child fetched every 250 ms, and each answer was up to 512 KiB, which delayed the child
  further. A node now ignores a fetch while its previous answer may still be queued.

## Result

With all changes, the largest node of `field_peak` has 60 MiB and the median 56. The nodes used 53.1 cores, against 52.5
in the run before; other changes lie between the two. A backlog or a large state still exceeds the budget:
`quorum_loss` reached 107 and 149 MiB, and `heavy_tasks` 114.

## Wrong guesses

- We expected sessions and snapshots to make the voters the largest. The largest nodes are now masts without a vote.
- We expected work proportional to the cluster on each control change. All watchers together had 2% of the CPU samples.
- We expected the limit never to make the collector run continuously. It [did](overloaded-survivors.md#causes) when the live heap grew quickly.
