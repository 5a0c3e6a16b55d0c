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
A stateful source also logs the ranges as they arrive, as its *input prefix*. The step then has only the rest, and a new owner continues the upload after the prefix.
A checkpoint ends the prefix, which thus never holds back a trim. A step whose payload does not start with the prefix, byte for byte, logs all of it. A stateless source logs no input.

**Forwarding.** A follower passes a write on only if the other one needs it next. Once the two had different positions, the owner sent the rest of a large record twice. Now the one that is ahead waits.
Fragments of large payloads have 32 KiB, since a follower forwards only whole entries, and small messages wait for one.

**Spool.** A large payload has its own stream on the disk, and is hashed and uploaded in ranges.

## Measurements

Seeds 901 to 903, one run each, on one core of a busy shared host, with data directories on tmpfs. Most runs used over 85% of that core, so the figures partly measure the host. Before is `12fefb16`, and after is `1f8a2bf6`; they also differ in other changes.

| Scenario | Figure | Target | Before | After |
| --- | --- | --- | --- | --- |
| `frames_4mib` | Slowest failover, s | 5 | 6.2, 10.2, 10.9 | 4.9, **6.0, 7.2** |
| | Latency p99 of `urgent`, s | 0.7 | 0.67, 1.25, 1.61 | **0.96, 0.93, 1.01** |
| | Largest RSS, MiB | 96 | 103, 96, 112 | 86, 85, 87 |
| `frames_16mib` | Slowest failover, s | 20 | 39, 45, 26 | 14, **24, 29** |
| | Latency p99 of `urgent`, s | 0.7 | 0.97, 0.61, 1.11 | **0.84, 0.88, 0.91** |
| | Largest RSS, MiB | 160 | 191, 182, 224 | 145, 123, 142 |

Before, one run missed the delivery deadline. Seed 1 is worse than these: 7.5 s, 1.9 s and 99 MiB for 4 MiB, and 33 and 38 s, 1.0 and 1.2 s, 183 and 141 MiB for 16 MiB.
With two clusters on one core, one of two runs of `frames_16mib` missed the deadline for a frame, whose stateless source changed its owner six times. An earlier run that overlapped with another had four violations and an overdue message; its report was overwritten.

An independent model tester then ran two to four clusters on each core. A frame whose producer times out at the deadline yields four violations, all of Liveness, which fits that run.
Six of 18 runs also reported P1, for frames that had not reached their reader when the testbed ended after 30 s without any arrival. That wait now grows with the largest message, to 191 s here.
In ten more runs with three or four clusters on a core, on those seeds and others, all missed the deadline, arrivals paused for up to 110 s, and no frame was lost or stuck.

**The targets for failover and latency are missed.** In the simulator, with the real transport and no other traffic, a frame of 4 MiB takes 5.05 s, and one of 16 MiB 18.4 s.
The transport reaches about 1.85 MB/s over two lossy hops, so hardly any time is left for the failover.

One payload of 256 MiB, five nodes on loopback, one run: `publish` took 3.4 s and 42 MB of memory, `publish --spool` 2.8 s, and `consume` 4.2 s. Owners peaked at 567 MiB, and followers at 156 MiB.
A second payload took an owner to 1,021 MiB, so the collector now allows less garbage for a heap that has few pointers.

## Attempts without a gain

All in that simulation.

- Twice the window for a forwarded log: about 3%.
- Four times the budget of a follower's tail; ignoring the transport's congestion signal; a queue in the forwarder that obeys that signal.
- Forwarding only if the owner's uplink estimate is low: the estimate is too unreliable.

## What remains

In the order of the expected gain:

1. **The transport's rate under loss** bounds every figure above.
2. **Moves ignore bytes in flight.** The balancer moves tasks of `frames` in the middle of a frame, and a stateless source then needs the whole upload again. Add the staged and uncommitted bytes to the cost of a move. A standby whose replica ends within a record also counts as not ready.
3. **Large writes share `ClassData` with small ones**, and so delay other pipelines. A lane of their own also needs the log's polls and progress checks on that lane, or it would look like a stall.
4. **An incomplete record is discarded at a failover.** Its step runs again, and replicates all of its outputs again. Reusing the fragments needs a comparison of the new record with them, and a new rule in the log's model.
5. **`Fetch` and `FetchLocal` return whole results**, so the node that answers holds one. Add an offset and a maximum size to the request. Python should then stage from 1 MiB, as Go does.
6. A message below 500 KiB that cannot fit the disks still waits, with a reason in the status, instead of failing at once.

## Tests

`TestLargeMessagesUnderRandomFaults` and the spool's trials stage payloads. `test/defects` plants four defects of this design.
