# Large messages

[The guide](../../docs/large-messages.md) has the behavior.

## Problem

A payload was limited to 16 MiB, and moved as one unit. An upload started again after each lost connection or failover, and was replicated only once it was complete.
Every subscription decoded its own copy (HANG-4), and every edge of a reader buffered one (HANG-90).

## Options

| Option | Outcome |
| --- | --- |
| Payloads in `chunkstore`, and hashes in the log | Rejected, without an implementation. A commit would need two quorums, and the chunks their own reference counts, trimming, repair and disk accounts, in each of which a promise could break. Artifacts are few and live long; payloads are neither. |
| One record that stays open while its payload arrives | Rejected: the fragments of a record are consecutive, so a slow producer would stop all other steps of the task. |
| The log's fragments are the chunks | Chosen. A large record already consisted of entries that are replicated, forwarded, repaired, counted and trimmed one by one. No rule of `replog` changes, so its model does not either. |

## Design

**Delivery.** A feed's decoder skips a payload above 256 KiB, and keeps its location. The session reads one fragment at a time, or sends a reference to it if the subscriber's node is a replica.
A subscriber resumes at its offset, also from another owner, because it receives only committed bytes.

**Admission.** An inbox admits 8 MiB of messages beyond their edges' windows, or one message. The others wait in their senders' logs. Three rules prevent a deadlock: the edge that a replay waits for is always admitted,
unreadable edges do not count against readable ones, and a message without progress is evicted. Each eviction doubles the timeout, so that slow senders cannot evict each other forever.

**Uploads.** The owner stages ranges in memory, since its handler will need the whole payload there. Staging changes no state: an ordinary `Publish` names the payload by its size and checksum, and is deduplicated as before.
A stateful source also logs the ranges of an upload that will last for 5 s, as its *input prefix*, and only while its uplink has no standing queue. A new owner continues the upload after the prefix.
The step commits with a snapshot instead of its input, unless the snapshot exceeds 128 KiB; it then logs the rest of the input.
A checkpoint ends the prefix, which thus never holds back a trim. A step whose payload does not start with the prefix, byte for byte, logs all of it. A stateless source logs no input.

**Forwarding.** A follower passes a write on only if the other one needs it next. Once the two had different positions, the owner sent the rest of a large record twice. Now the one that is ahead waits.
Fragments of large payloads have 32 KiB, since a follower forwards only whole entries, and small messages wait for one.

**Spool.** A large payload has its own stream on the disk, and is hashed and uploaded in ranges.

**Moves.** A planned move, and an optional change of followers, asks the owner whether it is within a large message: an upload, an uncommitted step, or the incomplete record of an upstream
log that its node follows. For one second after the commit of a large step the answer is no, so a task with a backlog can move too, and completes a message on each owner.

**Clients.** `Fetch` returns only the start of a result above 4 MiB, and `ReadPayload` streams the rest. Paging `Fetch` by offsets was rejected: each page would be stored and then forwarded, and would discard the
subscription's read-ahead. Python has no protobuf, so a codec puts the payloads in front of the JSON message, which saves base64's third of the radio's bytes.

**Collections.** The runtime cannot preempt a copy. A handler's `append` of 256 MiB started a collection, whose stop of the world held the event loop until the copy ended. The node was declared failed, and so was its
successor. Collections and changes of `GOMAXPROCS` now wait for the end of a step with an input from 24 MiB. A node with one processor still stalls for such a copy.

## Roofline

A link of 20 Mbit/s carries about 2.33 MB/s of payload after headers and 1% loss: 1.8 s for 4 MiB, and 7.2 s for 16 MiB. The handler needs the whole input, so the upload and the replication of the output
are sequential. A chain sends the output once, and the reader's node is a follower. A failover adds 0.57 s, because its probe is a new frame. That gives 4.2 and 15 s, if no other frame shares a link.
The four pipelines of these scenarios have twelve roles with such traffic on twelve nodes, and on eleven after the fault, so some frames do.

## Where the time goes

Seconds, for one frame of 4 MiB that shares no link. Before is `2beb44ad` in the simulator (seed 5); after is `4c0bd23f` on real processes (seeds 901 and 904).

| Phase | Limit | Before | Before, failover | After, failover | After, 16 MiB (limit) |
| --- | --- | --- | --- | --- | --- |
| Detection, until the upload starts | 0.33 | | 0.43 | 0.39 | 0.44 (0.33) |
| Upload | 1.80 | 1.96 | 1.97 | 1.85 | 7.68 (7.2) |
| Handler | | 0.05 | 0.01 | 0.07 | 0.12 |
| Replication and commit | 1.90 | 3.36 | 5.12 | 2.31 | 9.24 (7.3) |
| Delivery by reference | 0.05 | 0.09 | 0.09 | 0.09 | 0.36 |
| Total | 4.2 | 5.46 | 7.62 | 4.72 | 17.86 (15) |

Without a failover, a frame now takes the same less the detection: the median latency is 4.8 to 5.6 s with queueing. Links are sending throughout; CPUs and disks wait.
Before, the commit also needed the 40 to 50% of the input that the prefix lacked. In that failover, the balancer replaced a follower in the middle of the record.
**The slowest failovers share a link with another frame.** In seed 902, two logs had the same follower, and replication took 3.85 s.

## What each change gains alone

`frames_4mib` in the simulator, seeds 1 to 18. Each row removes one change from the final code.

| Variant | Failover median / mean / max, s | Frame p50, s | `urgent` p99, ms | Sent, MB |
| --- | --- | --- | --- | --- |
| All changes | 5.0 / 5.4 / 8.0 | 4.7 | 544 | 229 |
| The step logs its input instead of a snapshot | 7.6 / 8.3 / 13.0 | 7.5 | 629 | 372 |
| Moves and changes of followers do not wait | 5.6 / 6.4 / 11.1 | 4.7 | 547 | 238 |
| Every upload is logged | 5.3 / 5.8 / 10.9 | 5.2 | 607 | 320 |
| None of them, nor the transport's flows (`2beb44ad`) | 8.4 / 10.1 / 17.2 | 7.7 | 911 | 387 |

The smaller changes were measured when they were made. Means of 18 seeds vary by about 0.3 s.

- The transport's lane for each flow, together with the threshold for logging, took the p99 of `urgent` from 848 to 532 ms. Without any logging, it had been 709.
- A new owner sent its first 288 KiB to both followers, as urgent. Forwarding a large record from its start saves 0.13 s (median 5.00 to 4.87 s).
- References waited behind the next frame's writes. With a lane of their own, the longest of 118 deliveries fell from 0.78 to 0.26 s. The mean failover of 60 seeds did not change (5.53 and 5.44 s).
- Logging only from spare capacity: for 16 MiB, 279 instead of 294 MB, and 205 without any logging. The failover was 19.2 to 19.5 s in all three, so resumption costs a third more bytes there, and shortens only an interrupted upload.

## Measurements

`4c0bd23f` with four log lines for each frame, on two cores of a shared host for each run, with data directories on tmpfs. Seeds from 901; each run has one such failover.

| Scenario | Figure | Target | Runs |
| --- | --- | --- | --- |
| `frames_4mib` | Slowest failover, s | 5 | 4.7, **6.3**, 4.8, 4.6, **5.5** |
| | Latency p99 of `urgent`, ms | 700 | 533, 555, 542, 522, 556 |
| | Largest RSS, MiB | 96 | 84, 85, 95, 83, 85 |
| `frames_16mib` | Slowest failover, s | 20 | 17.9, 18.6, 12.8 |
| | Latency p99 of `urgent`, ms | 700 | 587, 607, **811** |
| | Largest RSS, MiB | 160 | 149, 133, 153 |

The last run drew nine frames instead of the expected 3.75, and completed its delivery 54 s after the load. With all twelve nodes on one core, shortly before that commit, `frames_4mib` took 4.9, 7.1, 7.2, 7.6 and 16.4 s, with up to two false
failovers in a run and 104 MiB; `frames_16mib` took 20.7 s and 162 MiB. The run of 16.4 s is not traced. With three or four clusters on a core, an earlier version paused for up to 110 s, and lost no frame; that was not run again.

### Loopback

`BenchmarkLargeMessages` and `BenchmarkLargeSteps`: three nodes and the client on three cores of a shared host, tmpfs, single runs. Seconds, before / after the changes to the clients. Go's path did not change, and
took as long in alternating runs of the two versions, so its columns show the host's noise. Python, which is the client of the JSON API, includes 0.2 s for its start.

| | Messages | Go | CLI | Python |
| --- | --- | --- | --- | --- |
| Publish | 1 x 1 MiB | 0.05 / 0.06 | 0.06 / 0.15 | 0.27 / 0.33 |
| | 128 x 1 MiB | 1.4 / 2.7 | 1.2 / 2.7 | 4.7 / 3.0 |
| | 1 x 16 MiB | 0.46 / 0.48 | 0.44 / 0.50 | 0.76 / 0.63 |
| | 8 x 16 MiB | 1.4 / 2.6 | 1.2 / 2.0 | 2.9 / 2.1 |
| | 1 x 256 MiB | 2.2 / 3.3 | 2.4 / 4.4 | 6.9 / 4.4 |
| Spool | 128 x 1 MiB | 2.5 / 2.5 | 3.7 / 3.2 | 3.4 / 1.4 |
| | 8 x 16 MiB | 1.7 / 2.5 | 1.8 / 2.2 | 3.1 / 1.9 |
| | 1 x 256 MiB | 2.8 / 2.2 | 2.1 / 2.6 | 5.4 / 2.5 |
| Consume | 128 x 1 MiB | 0.6 / 1.7 | 0.9 / 1.5 | 2.1 / 1.3 |
| | 8 x 16 MiB | 0.5 / 1.0 | 0.5 / 1.1 | 2.1 / 0.9 |
| | 1 x 256 MiB | 0.9 / 2.0 | 1.8 / 3.6 | 5.2 / 1.3 |

| Through a counting task | In process | Go subprocess | Python |
| --- | --- | --- | --- |
| 128 x 1 MiB | 2.4 / 2.5 | 2.0 / 3.0 | 2.5 / 3.0 |
| 8 x 16 MiB | 2.3 / 3.1 | 2.5 / 3.2 | 3.1 / 4.1 |
| 1 x 256 MiB | **18.3** / 6.5 | 7.8 / 8.6 | 12.4 / 9.4 |

For 256 MiB, plain TCP takes 0.12 s here, and a write to tmpfs or a copy into new pages 0.22 s. The floor of a publish is thus about 0.7 s, and of a consume 0.35 s; the best runs take three times that. The worst gaps
were the false failovers of a large step (`publish` alone: 12.7 to 3.8 s) and base64. A Python `Fetch` of 256 MiB no longer raises the nodes' mean RSS, which it took from 274 to 660 MiB. The next gap is QUIC:
Python over TCP now consumes faster than Go, at under half the nodes' CPU time.

### 500 kbit/s

Five equal nodes with 2% loss. In the simulator, with a round trip of 400 ms, a frame of 2 MB takes 126 s through two stages, for a limit of 68 s; a tester had measured 210 s and two moves.
On real processes with 120 ms, five messages of 300 kB caused three degradations, because a report of lag omitted what clients send. After [that fix](../bugs/other-38-own-load-degrades-a-node.md), three short runs had none, and such a
message took about 6 s, for a limit of 5. Clients still sent about 1.5 times the payload.

## Attempts without a gain

All in the simulator.

- Twice the window for a forwarded log: about 3%.
- Four times the budget of a follower's tail; ignoring the transport's congestion signal; a queue in the forwarder that obeys that signal.
- Forwarding only if the owner's uplink estimate is low: the estimate is too unreliable.
- The first version of the snapshot counted the step's outputs as its size. Standbys then became hot, and every second step logged its input (median failover 7.0 s).
- Logging an upload whose first 0.5 s project 4 s: frames that shared a link began to log, which added to the contention.

## What remains

1. **A new owner's first frame has no priority** over the frames of other senders on its followers' links, and a new follower is chosen by its mean load.
2. **The chain reaches 1.8 of 2.33 MB/s.**
3. **An incomplete record is discarded at a failover.** Its step runs again, and replicates all of its outputs again; a stateless source also needs its upload again. Reuse would save half a transfer on average, in about an eighth of these failovers, none of
   which is the slowest. Two designs were not built. Outputs that refer to the old fragments need a limit on trims in the checkpoint's state, and would be acknowledged with two live copies of those fragments. Letting followers copy
   equal fragments locally changes no rule, but the new follower has none of them.
4. A drain does not wait for a large message. A client whose upload is slow stays on a gateway that is no longer the owner, although ranges could resume.
5. Python hashes a repeated message in the interpreter, so the repetition of a named producer's large payload is slow.
6. A message below 500 KiB that cannot fit the disks still waits, with a reason in the status, instead of failing at once.

## Tests

`TestLargeMessagesUnderRandomFaults` and the spool's trials stage payloads, and `TestSlowUploadsUnderRandomFaults` logs them. `test/defects` plants four defects of this design.
