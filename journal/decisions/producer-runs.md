# Producer runs and pipeline ids

## Problem

A Python producer stored 100 messages, lost power, and published 50 new ones under the same name. Every call returned,
and none was stored: the client skipped them as a repetition, to be verified at the end of a block that never ended. A task
keeps only the last sequence number and running hash of a producer, so it also acknowledged any request that ended before them.

## Options

Only the chosen ones were built; the others were rejected by reasoning.

| Option | Outcome |
| --- | --- |
| A hash per message in the task | Verifies each call, but grows without bound. Hashes of some messages leave the others unverified. |
| Append by default | Programs that repeat a file would silently store it twice. |
| Fence earlier runs with an epoch | Makes the position at the start exact, but needs a new log record and a commit per partition at each start. |
| **Refuse a call that cannot be verified, and add `append`** | Chosen. Python programs that repeat message by message must use `enqueue`. |
| **Return the committed position with each acknowledgement** | Chosen. The client compares it with its own messages. |

A message of the previous run can commit after the next one has read its position. `GetProducer` therefore waits for the
messages that the task has queued. For one that is still in the network, an appending run renumbers its pending messages, but
only before its first acknowledgement in that partition; later, a foreign position means a second live process. `stored_count`
can thus miss messages that were in flight, which is why a repeatable input should be repeated, not skipped by that count.

## Requests without a hash

JSON clients, and the Python client of `53e6b59`, send no `previousHash`. Other messages under the sequence numbers of the
latest request then passed as its retry.

| Option | Outcome |
| --- | --- |
| Refuse every overlap | Breaks the documented retry, and so every failover of those clients. |
| Remember the request's start in the gateway or the task's memory | Lost in the failovers that cause retries. |
| **Read the position first, and log it with the request's messages** | Chosen. Such a request takes one more commit, and about 14 bytes per message. Others pay nothing. |

While a node of protocol version 1 is a member, a request that it handled has no logged start, so its overlap is still accepted.

## The number of producers

Each name stayed in every checkpoint: 65 bytes for a UUID, 2.6 MB after 40,000 runs. Only the last option was built.

| Option | Outcome |
| --- | --- |
| Evict the least recently used | A repeated input is then stored twice, without an error. |
| Move the table into keyed state | Bounds the checkpoint but not the disk, and adds a read to each publish. |
| **Refuse the 10,001st name; list and delete** | Chosen. A checkpoint stays below 1.6 MB, and usually 0.7 MB. |

A gateway remembers what it has acknowledged, and a task that lacks that message stops as `data_unavailable`. A deletion
looks the same, so a task that has deleted any producer reports only `PRODUCER_MISMATCH` to the client. Sending the log index
of each acknowledgement would tell the two apart; it was not built, because the case already needs three lost disks.

## Binding to a pipeline

Clients resolve a name once, with a linearizable read, and then send the id. A node keeps one such read per pipeline in
progress. Refusing new producers without a quorum would close the remaining case, but a camera that restarts in a minority
partition must still publish, so it gets a warning, and `NOT_FOUND` later if the pipeline was deleted.

Skipping the read on a node that is not `IsConnected` was wrong: that is only a hint, and `publish` printed the warning on a
healthy cluster of three that had just started. The hint now only shortens the timeout.

A nonzero exit status for that warning was rejected: the messages are stored, and a script that retries would store them twice.

The id was the hash of the request id, so that a retry of any age found its pipeline. After 2,048 later submissions and a
deletion, the same request id thus created the same id again. Now 20 bits come from the request id, and 26 are random. Storing
the request id in the record would keep all 46 random, but would not work until the last node is upgraded.

## Fetch

A lagging consumer of four partitions got 1,470, 20, 10 and 1,500 results, because the partitions that answered first filled each
response. Rotating the first partition would not change that. `Fetch` now waits for each partition with a live owner, and
divides its limits equally.
