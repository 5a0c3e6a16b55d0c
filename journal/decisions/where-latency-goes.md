# Where latency goes, and reading one key

## The problem

A user's trial of a crop survey had ten minutes of upload in a spool while the dashboard said "healthy, no backlog". A new backlog of 1,870 messages at
39 a second showed a lag of 6.5 s instead of 48. No metric had a stage or was a histogram. Reading one key meant an export of the whole stage.

## Times

A timestamp in each message would cost bytes on the radio, and needs synchronized clocks. Instead each task measures locally (`steptiming`):

- **Queue time** comes from counts. At each advance the task notes how many inputs it has not taken; an increase is an arrival. That includes messages
  which are still in the upstream log, because the subscription knows its end. Arrivals within 1/64 of the queue's age share an entry, so a million need under 1,000.
  It assumes one order across all inputs, so with several inputs the mean is right and the spread is understated.
- **Handler** and **commit time** are measured once per batch, and weighted by its steps.

The limit is a few clock reads per batch and one counter per message. The recorder takes 59 ns for a batch of one message (`BenchmarkBatchOfOneMessage`, without the clock).

CPU profiles of 30 nodes of `field_small`, seed 2, 45 s of load, one run, 84 s of samples. It ran on three shared cores instead of eight, and did not sustain its load,
so batches were larger than usual. There was no comparison of two builds.

| Part | Share of the nodes' CPU time |
| --- | --- |
| The three histograms, with the counting of queues | 0.13% |
| The monitor's samples, now every second instead of every fifth | 0.72% |

Most of the second is `replog.Log.Status` and the rest of a full status, of which a sample needs four counts. That is the next thing to remove.

The metrics have the label `partition`. A sum per stage on each node would fall when one of two tasks moves away, which Prometheus takes for a reset.

## Lag

The old estimate was capped by the backlog's age for 30 s, because the rate before a burst is that of the arrivals, not of the task. Now a sample starts the
measurement anew whenever all messages that waited at the previous one are complete. The remaining samples prove that the queue was never empty, so their rate is the
task's own and needs no cap. In the simulator, the lag is within 10% three seconds after a burst of 2,000 messages, with and without an earlier light load.

The faster samples exposed a race: the remedy for a dead letter changed at the next sample, so two commands disagreed. It now also compares the present count.

A spool is a queue like the others. Its own node assesses it, and forgets the time out of range. The inputs and outputs of per-node tasks are spools, so they needed no code of their own.

Any node may have a spool, but the status of one pipeline should not ask 2,000 nodes. The source tasks know which spools have uploaded, so it asks those in a second round.
It therefore misses a spool that has never uploaded a message. `pipeline list` and the dashboard ask all nodes.

The last page of 3,000 pipelines on 600 nodes, filtered by health, takes the serving node 31 ms, spread over 15 events (`BenchmarkLastPageOf3000Pipelines`).

## Reading one key

An export rebuilds a directory from the committed log, which takes as long as the state is large. A read instead resolves its entries in the task's own directory within one
event, which includes uncommitted steps, and holds its answer until those have committed and the followers have confirmed the owner. It appends nothing.
Without the confirmation, `TestReplacedOwnerDoesNotAnswerWithItsStaleKey` fails; without any wait, `TestReadOfAKeyWaitsForTheCommitOfItsLastStep` does too.

The task's own `ReadValue` follows an entry that compaction has moved, and could mix two steps. A read fails with `UNAVAILABLE` instead, and the client repeats it.

Five local nodes on three shared cores:

| Key | Python | `furrow state get --json` |
| --- | --- | --- |
| 2 entries | 3.1 ms, the median of 300; at most 17 | 20 ms with the start of the process |
| 100,001 entries | 1.0 to 1.1 s | 1.6 to 1.8 s |
| 100 entries of 1 MB | 1.3 to 2.1 s | 5.2 to 5.9 s |

The export of that stage took 3.2 s. While the same task ran 23,000 steps a second, the slowest of 1,181 reads took 124 ms.
