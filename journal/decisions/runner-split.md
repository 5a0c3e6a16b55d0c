# Splitting the runner

## Problem

`runner` was one object in 47 files. 13 types held `*ownedTask` and reached each other's fields through it, 29 calls appended to the log without a check,
and six pointers were nil until recovery. Most bugs of `005bf5f` lay where two of its features met. Six decisions, one of which prevents a permanent stop, matched the English text of another node's status.

## Decision

[The architecture](../../docs/architecture.md#the-parts-of-a-task) lists the packages. A linter rule keeps them from importing `runner`, which has about 1,000 lines left.

- **Dependencies are declared by their user.** Each package names the methods of the log, inbox and outbox that it calls, so a task on one node can get a local log.
  Siblings form a DAG. The three cycles that remain at run time are single functions: `IsBlocked` for `retention`, `AwaitsImport` for `supervisor`, and the five methods of `stepper.Host`.
- **Two phases.** A `recoveringTask` can only read and replay. It replaces itself with a `runningTask`, whose parts all exist. The supervisor has the same two forms, because replay starts before the log is read.
- **One write path.** `steplog.Appender` adds sequence numbers and elapsed time, and asserts: each upstream and each producer advances by exactly one, a timer is pending, a cursor
  stays within its output, a chunk fits its checkpoint, a batch ends with a checksum, and layout versions rise. It panics before the first entry, so a successor finds an intact log.
- **`Cause`** is an enum in the status. `taskstatus.DecodeCause` derives it from the text of `bbb3013`, which in turn reads ours, so those texts are pinned by a test.

## Where it differs from the review's sketch

| Sketch | Built | Why |
| --- | --- | --- |
| Eight packages | Also `request`, `retention`, `supervisor`, `statetransfer`, `taskcode`, `stepcodec`, `taskenv` | Otherwise `runner` or `stepper` would have kept 2,000 lines of unrelated code. |
| `Apply(request) (records, reply)` | `Execute(call)` | Most replies wait for a commit, a later step or a confirmation of ownership. |
| `Decide` as a pure function | A `Throttle` that sees only sizes, through interfaces | Reserving space is a request to followers, whose answer decides the next case. |
| The `Appender` checks admission | Callers do | Records that free space must pass a full disk. Only the caller knows that. |
| `Step(Event) Ready` | Callbacks on the event loop | Appends are already coalesced below, by `replog` and the WAL. It would have reordered events, and ruled out the check below. |
| `State` as a protobuf enum | A Go type; a string between nodes | `bbb3013` and the API read the string. |

## How we know that behavior is the same

A simulated trial has a digest of the time, receiver and size of every message. For 40 seeds of each of the five kinds of trials, the digests before and after the split are equal.
One deliberate change was applied to the old code first: every step logs the elapsed time of timers, also those of a layout change. All planted defects are still caught.

A review of the assertions found one way for a task to reach one: a timer whose name starts with a prefix of the runtime could cancel another timer of its batch unnoticed. Such names are now refused.

Two runs of the five kinds of trials on 2,000 new seeds, from 710000, reached no assertion and broke no safety check. Six trials of the first and three of the second, at `e5d12d9d`, did not recover in time.
One was [a batch that did not fit on a disk](../bugs/hang-77-batch-exceeds-disk.md). Those of the others that were examined lay in `replog`. No full run has followed the fixes of the last three.

## Speed

`BenchmarkTaskRate` with one key, 300,000 messages, three nodes and the client on two cores of a busy machine. Releases alternate; the figures are thousands of messages a second, as median and range.

| Handler | `bbb3013`, 5 runs | `e5d12d9d`, 5 runs | Ratio | Ratio directly after the split, 4 runs each |
| --- | --- | --- | --- | --- |
| In process | 96.2 (90.9 to 109.0) | 106.1 (101.7 to 116.0) | 1.10 | 0.94 and 0.96 |
| Go subprocess | 59.2 (55.3 to 61.6) | 58.1 (52.8 to 69.2) | 0.98 | 0.97 and 0.94 |
| Python | 25.6 (25.3 to 27.5) | 26.3 (24.3 to 29.7) | 1.03 | 0.99 and 0.93 |
| Python, keyed | 21.2 (19.8 to 22.2) | 22.6 (19.4 to 26.3) | 1.07 | 1.02 and 0.96 |

The last column has two series, and includes the limit of batches. A profile then showed 12% of an owner's time in the `Sprintf` of a published message's id, which is now appended by hand;
the Python SDK had also measured each result twice. Both columns include unrelated changes of the same days.

## Adding a kind of stage

| Feature | Where |
| --- | --- |
| A sink, or a handler that takes whole batches | An `Operator`, chosen in `Stepper.newOperator`. `Prepare` returns `NotReady` during an outage. |
| A source connector | An `Operator` that is `ReadyWithoutInput`, as the forwarding one is for state. `Outcome.Append` can confirm after the commit. |
| `ttl`, or the reassembly of chunks | An `Operator` that wraps another: it completes some steps itself, and passes on the rest. |
| Watermarks | A control input in `Machine.consumeControl`, beside end markers. Timers of event time need a second queue in the selector. |
| A per-node stage | Other implementations of the `Log` interfaces. [`nodetask`](per-node-stages.md) connects the same parts to them. |
