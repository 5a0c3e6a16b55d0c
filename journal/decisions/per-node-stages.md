# Per-node stages

A vehicle out of range could only spool raw input, and a survey's camera filled its spool with 163 frames. A stage had to run on the
vehicle with no peer, and 600 such tasks had to cost the cluster almost nothing.

## The task

| Option | Outcome |
| --- | --- |
| A cluster of one on each node, with a loopback network | Rejected on paper. It reuses everything, but runs a second control plane, whose pipelines must be kept equal to the real ones. |
| `replog` with one replica, and a task record for each node | Rejected on paper. Each record changes when its node comes and goes, an update waits for absent owners, and each reader has 600 upstream logs. |
| **The parts of a task, on a local log** | Chosen. `nodetask` connects `supervisor`, `stepper`, `retention`, `admission` and `keyedstate` to `locallog`. `runner` has no case for it. |

The input is a spool, read as if its messages were published. Outputs are appended to the spool of the next per-node stage, or to one that uploads.
The log and the spools share one WAL, and each output carries its position in the log, so a restart appends exactly those that a crash had left out.

The node stores the definition that it has adopted, with its own revisions and retired code. The cluster therefore keeps no old code for an absent node,
and a node can skip revisions.

## The upload

| Option | Outcome |
| --- | --- |
| Each node uploads to the partitions of each reader | Rejected on paper. It saves a hop. But a rescale or a removal needs an end marker from every sender, also from absent ones, and results and dead letters have no task. |
| **One collector for each stage** | Chosen. It is the stage's replicated task, with no code. Deduplication by producer, rescales, consumers and the detection of stale disks work unchanged. |

The cost is one more replicated hop for the outputs, and one task that receives those of the whole fleet.

A producer's acknowledged count rises through barriers: once a task has processed a position, the node notes the end of each later spool, and
waits until those are processed or uploaded. No output needs to name its input.

After a loss, all outputs of the pipeline on that node are held. A task that has lost state may emit anything, so no comparison can find its duplicates.

## Measurements

**Rate.** `go test ./test/e2e -run XXX -bench 'PerNodeRate|TaskRate' -benchtime 400000x` sends messages of 32 bytes through one stage. Three nodes and the client shared two cores
of a busy host. The per-node figure includes the upload and a local consumer. Thousands of messages a second, in two series of three alternating runs:

| Code | Per node | Replicated |
| --- | --- | --- |
| In process | 126, 109, 130; 125, 116, 155 | 97, 109, 128; 127, 130, 148 |
| Python | 25.0, 26.3, 31.4; 32.2, 28.0, 29.4 | 27.6, 29.7, 29.4; 34.9, 32.8, 38.4 |
| Python, keyed | 23.4, 26.1, 27.1; 25.9, 26.4, 34.8 | 26.4, 26.7, 29.2; 27.8, 27.8, 29.7 |

The aim was at least the replicated rate. The medians are 2% lower in process, and 6 to 8% lower in Python. The upload and the collector share the two cores with the task.

The first version reached 60 against 118 in process. Larger fetches by the local consumer gave 101. Larger batches gave 78 to 132, depending on whether the collector was on the
same node: it logged one step for each uploaded message. It now logs consecutive uploads of a node as one step.

**600 tasks.** `go test ./internal/testing/simulator -run XXX -bench PerNodeFleet -benchtime 1x` runs one per-node stage on 600 simulated nodes, before one replicated stage. One run:

| | Before the submission | With the tasks | After one upload from each |
| --- | --- | --- | --- |
| Task records | 0 | 2 | 2 |
| Control state, bytes | 157,981 | 158,520 | 180,612 |
| Payload that an idle node sends, B/s | 899 | 905 | 941 |

The last column includes the record of each disk that has spooled. The downstream task has one upstream log. One message on every node at once became 600 results within 0.53 s.
A status call asks every matching node: it took 0.46 s, collected 43 kB, and returned 1.2 kB for the stage.

## Checks

The simulator's trial combines per-node stages with updates, rescales, pauses, and full, stale, empty and damaged disks. The testbed's checker
follows stateful per-node tasks on real processes, with an endpoint for each node. It has no model of keyed ones, or of an operator who releases held outputs.

## Wrong guesses

The random trial found all three.

- A message's id was at first its index in the task's log and the node's run. A log that was reset after damage then reused ids. The id now has the message's position in the spool, and the run that spooled it.
- A damaged record of the adopted definition seemed harmless, because the view has the definition too. But the log's revisions refer to it. That failed 2 of 800 seeds. The task now keeps its state and adopts the view's code; 600 seeds then passed.
- Holding outputs until the earlier input is processed seemed to cover every repetition. But a stale disk also restores timers, which may expire after the operator has discarded the report
  (1 of 200 further seeds). Waiting for them could hold all outputs for hours, so [only their own outputs are held](../bugs/per-node-restored-timers.md).
