# Live changes

## Problem

An update could not add a stage or change a parallelism. The only remedy was a new pipeline, without the old one's state.

## Options

Only the chosen design was built. The others were rejected on paper.

| Option | Verdict |
| --- | --- |
| Pause, drain, repartition, resume | Needs a coordinator that survives failures, and the pause lasts as long as the backlog. A stage is usually rescaled because it has one. |
| Keep partitions 0 to n, and move keys between them behind aligned barriers | Moves less state only with another hash function, which is part of the released format. Going 8, 3, 8 reuses task ids, and with them message ids and the logs on stale disks. |
| New tasks; the old ones finish their backlog first | The backlog runs at the old parallelism, and a failed task could never be rescaled. |
| **New tasks; the old ones forward their state and backlog** | Chosen. State travels as messages on ordinary edges, so delivery, failover and trimming apply unchanged. |

One control operation commits the whole change, and no node coordinates it. Package `layout` has the three rules. A task's
progress is in its log: the version by which it routes, the end markers that it has consumed, and the start index of its
keyed state, which advances in the record that sends the entries. Any number of changes may therefore overlap.

The costs: all state moves, the backlog crosses the radio twice, and a stage index is never reused, which limits a
pipeline to 256 added or rescaled stages.

**Markers only on closing edges.** A barrier on every edge would give each message entirely the old or the new graph. It
would also queue behind every backlog, and stop at a failed task. Local markers are wrong only if a stage swaps one
surviving sender for another, and that is refused.

**Sources.** Producers number their messages per partition, in four clients and the spool. Moving those numbers would change
all of them. The first tasks stay instead, and forward with the same code as any rescaled task.

**Results.** Moving unacknowledged results to the new tasks would renumber them under a connected consumer. They stay, and
clients read the groups of a stage in order. Old clients are refused: their sequence numbers would skip results.
The names of consumers travel in the operation, because a removed last stage would have to send them upstream.

## What the first design missed

- A source's connection to its successor never closed, so nothing marked the end of its state, and an export could have
  missed some. It now closes like the others, and a second connection carries the later messages.
- A task asked only the sessions of a known owner for a release. If the one message that announces a new owner was lost on
  an idle edge, the old task was never deleted. The test that crashes a node 70 ms after an end marker found it. The same
  fault could have blocked a full disk before.
- The executor checked `EmitTo` against the readers at its launch. A stage that gains a reader does not restart, so each
  step now carries them.

## Measurements

`TestRescaleDelaysNoMessageByTwoSeconds` simulates nine nodes with 40 ms round trips and 1% loss. A keyed stage with 100
messages a second on up to 200 Zipf keys goes from 2 to 8 to 3 partitions, and gains a reader. The longest time from a publish
to its step in that stage was 265, 286 and 277 ms in three seeds. Simulated code starts at once.

`TestRescaleKeepsTheResultsOfAnInnerStageInOrder` runs five node processes on loopback, with a keyed Python stage and 200 messages a
second. It inserts a stage and goes to 8 partitions, then removes it and goes to 3. The longest time from a publish to its result
was 437, 484, 495, 516 and 560 ms in five runs on an idle 8-core VM, and 1,961 ms in one run on an overloaded host.

Both have a few KiB of state. Large state was not measured. All of it crosses the radio to the new owners and their followers before
its keys continue, so 2 s at 20 Mbit/s allows about 2 MiB per task.

The random trials did not catch a planted defect that ends a task before it has sent its state. That needs a node that misses the
update while it receives end markers, and now has its own test.

`TestGraphChangesUnderRandomFaults` passed seeds 1 to 2,000 at `c1edb39`, and 2,001 to 6,000 at `e10e94c`. The first sweep, just after
the change was merged, ended without a result after about 870 seeds, six of which had failed. In five, a log on three or four
nodes stayed blocked after a takeover; in one, a submission timed out. Their cause was not traced. The log's takeover was changed
between the sweeps.
