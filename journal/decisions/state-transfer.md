# Start checks, retries and state files

## Code that cannot start

An update that named a missing script succeeded, and replaced working code.

| Option | Verdict |
| --- | --- |
| Each owner starts the new code beside the old, and reverts on failure | Partitions would run different revisions, and a revert needs a second consensus round and its own failure handling. |
| **The API starts the code on a node before it proposes the update** | Chosen. It adds no durable state, and costs one start. It cannot tell whether the code restores the old snapshot. |

Up to three nodes try, one of them an owner, because a task that cannot start on one node moves. Code that needs a device
which the old instance holds cannot pass on its only node; `--skip-start-check` is for that.

## Retries

Three attempts were spent in 0.6 s. Delays are now 1, 4, 16 and 30 s. The default of four attempts spans 21 s. With
`dead_letter` it stays at three, 5 s, because each bad message stops its partition for that long: at 5 messages a second
with 1% bad, 21 s would never catch up.

## Export and import

| Option | Verdict |
| --- | --- |
| Require a paused pipeline | A backup would stop the pipeline for the whole transfer. |
| Copy the state to a temporary file between two batches | Stops the task for a scan of its log, and needs the space twice. |
| **Suspend trimming, and read a prefix of the log** | Chosen. A second directory of keyed state ends with that prefix, so the export is of one step while the task continues. |

Pages are unary calls whose session is on the task's owner, so any node can serve a retry, and `curl` works. Only the start
and the end of an import are durable. Resuming one across a failover would need durable page numbers and an open checkpoint
that outlives its epoch; repeating it needs neither.
