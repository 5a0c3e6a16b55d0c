# A node's memory

The budget has since [risen to 52 MiB](asynchronous-commits.md#allocations-and-the-collector).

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

## The peak after hot standbys

`field_peak` later reached 66 MiB. A temporary patch wrote a heap profile at each new maximum of the live heap, in a third of
`field_small`. The largest, of 26 MiB, had 7 of task state, 4 of snapshots that were being logged, and 5 of uncommitted entries and
queued messages. The second, of 20, had 6 of state and 6 in the emulated radio. So a backlog sets the peak, and above 24 MiB each live
byte raised the limit by three. That threshold is now 32 MiB.

A test program with the policy allocated 10 MB/s beside a constant live heap, on one processor of a busy host; medians of three runs:

| Live heap, MiB | 24 | 28 | 32 | 40 |
| --- | --- | --- | --- | --- |
| Peak RSS with a threshold of 24 → 32 MiB | 40 → 41 | 48 → 45 | 60 → 51 | 76 → 68 |
| CPU, ms/s | 41 → 41 | 29 → 36 | 22 → 32 | 25 → 29 |

**The effect on `field_peak` was not measured.** Two cheaper substitutes saturated their hosts during the submissions: 600 nodes
with a tenth of the input on 40 cores, and 30 nodes with 1,000 pipelines on 8.

- A budget of 32 MiB, with an eighth of garbage and a threshold of 28, lowered the peak of `field_small` from 58.5 to 55.8 and from
  58.2 to 54.9 MiB, at equal CPU. The slowest failovers were 1,390 and 1,245 ms against 1,116 and 866. Among 600 nodes it would leave a
  mast 2 to 3 MiB of garbage, so it was not kept. Only constants differed, so it has no commit.
- 1,000 pipelines cost each node 2.8 MiB of specs and 1.9 of task records and witness sets. Each stage's config is a map of its own,
  because its values differ. Keeping specs encoded would save about 2 MiB, and change every reader of `Pipeline.Spec`.
- The executable has 24 MiB resident. That of the testbed is 6 MB larger than `furrow`, partly because `net/rpc` and
  `html/template` keep the linker from removing unused methods.

## Wrong guesses

- We expected sessions and snapshots to make the voters the largest. The largest nodes are now masts without a vote.
- We expected work proportional to the cluster on each control change. All watchers together had 2% of the CPU samples.
- We expected the limit never to make the collector run continuously. It [did](overloaded-survivors.md#causes) when the live heap grew quickly.
