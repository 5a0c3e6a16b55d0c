# Control state: conflict keys, deduplication and memory

## Problem

EPaxos orders only conflicting commands. Anything that `Execute` touches without a conflict key makes nodes diverge
silently. Every node holds the whole state (600 nodes, 1,000 pipelines, 5,000 tasks) within 64 MiB of RSS.

## Conflict keys

One key per node name, pipeline id, pipeline name, task and request id. Task operations also read their pipeline's key,
so creating or deleting a pipeline needs no key per task.

- `DeletePipeline` frees a name that its arguments do not contain, so by its own keys it would commute with a
  `CreatePipeline` of that name, and it does not. Options: pass the name (a second argument that must agree with the
  first), or one key that every create reads and every delete writes. Deletes are rare, so it is the shared key.
- `Assign` does not read the new owner's record. Otherwise the failovers of two nodes would conflict whenever one moves a
  task to the other. The cost: a task can land on a failed node, and fails over again.
- `SetWitnesses` is all-or-nothing. With partial success, an owner that sees an error would believe in a witness set
  that is no longer in force.

`TestRequestsWithoutConflictCommute` executes non-conflicting pairs in both orders and compares snapshots, results
included. It fails when the shared name key is removed.

## Deduplication

| Option | Verdict |
| --- | --- |
| Evict the oldest request | Nodes disagree on which is oldest. Diverges. |
| Evict by time | Needs a clock in the state machine. |
| Highest sequence number per client | Commuting requests execute out of order, and a client retries through any node. |
| **Evict whole configurations, at a barrier** | All nodes agree on the set at a barrier. |

A request is remembered for at least 2,048 later requests of its kind. Users' submissions have their own history,
because placing 5,000 tasks would otherwise evict them. A voter proposes a same-voters barrier after 2,048 instances,
4,096 requests or 4 MiB. A result is one byte per operation, without trailing successes; the error text is rebuilt from
the operation. So an error names the expected value but not the actual one.

The history has a second use: a requester finds its results in its own view, also after a snapshot. There is no reply
message, and "the local view reflects the request before the callback" holds by construction.

## Numbers

`go test ./internal/node/controlplane/control/view -v -bench .`, one run on a busy 8-core AMD EPYC, at the fleet size above:

| | |
| --- | --- |
| Heap | 4.9 MB |
| Snapshot | 556 KB; 147 KB with gzip |
| One `Assign` | 2.0 µs |
| Encode, decode a snapshot | 15 ms each, on the event loop |

Indexes are sorted slices that are copied on write only after a reader has listed them. Inserting a node or pipeline
moves up to 1,000 pointers; no operation visits other records, apart from a search of at most 64 for a shared witness set.

Deviation: the starting design has one witness record per owner. A task keeps its witnesses across a failover, so the
set belongs to the task; equal sets share memory, and appear once in a snapshot.

Not tried: sharing equal constraint maps between specs; a faster compressor (`flate.NewWriter` alone is 14% of the CPU
time of the control tests).
