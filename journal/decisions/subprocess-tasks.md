# Subprocess tasks

| Problem | Choice | Rejected |
| --- | --- | --- |
| Which message of a batch crashed the process? | The task writes each result before the next step. That costs one system call per message. | Repeating the batch one message at a time: it repeats external effects, and misses a crash that does not recur. |
| End all descendants, also when the node gets SIGKILL. | A [guard process](#descendants-and-shared-memory) reads a pipe from the node, and acts at end of file. | `PR_SET_PDEATHSIG` reaches only the direct child, and macOS lacks it. |
| Memory limit | Sample resident memory during requests, and raise `oom_score_adj`. A task can exceed the limit for 50 ms, or while it is idle. | An rlimit counts reserved address space. A cgroup needs delegation. |
| Encoding | Length-prefixed fields | Protobuf is not in Python's standard library, and JSON needs base64. |
| Python state across an update | Pickle the fields of a dict or dataclass, and apply them to a new initial state. | A pickled object loses the defaults of new fields, and fails when its class is renamed. |
| Logs | Bounded memory on the task's node, read through the query service | Replication would spend radio bytes on lines that nobody reads. |

A process that died while idle would have used an attempt of the next message, and with `max_attempts: 1` made it a
dead letter. A failed write of a batch now restarts the instance without using an attempt.

## Descendants and shared memory

The first guard was a shell that killed its process group. Three instances of a task that ran `timeout` and created a
`SharedMemory` left three processes and three segments: `timeout` leads a group of its own, and SIGKILL also ended Python's
resource tracker, which would have removed the segment.

| Option | Assessment |
| --- | --- |
| PID, IPC and mount namespaces with a private `/dev/shm` | Complete, but absent where only Landlock is allowed, and forbidden by our systemd unit. It would cut tasks off from a camera daemon's shared memory. |
| A cgroup | Needs delegation. |
| Find descendants by a variable in `/proc/*/environ` | Misses children with a new environment, and daemons that overwrite theirs. |
| The node's binary as the task's parent and subreaper, with SIGTERM before SIGKILL | Chosen. It needs no privilege. A segment that no tracker knows remains, like any file. |

Only the last was built. After it, the same case leaves nothing. The memory limit now also counts orphans.

## Failover on the emulated radio

`go test ./test/e2e -run XXX -bench PythonFailover -benchtime 20x`: nine nodes in one process, the radio of
`field_small`, 10 ms per fsync, 50 messages/s, and a task that takes 2 s to start. The host had 8 cores.

| `-downtime` | Load average | Median | Maximum | Samples over 1 s |
| --- | --- | --- | --- | --- |
| 0s | 80 to 177 | 685 ms | 1,269 ms | 5 of 20 |
| 0s | 58 to 110 | 678 ms | 1,376 ms | 3 of 20 |
| 15s (default) | 67 to 92 | 658 ms | 959 ms | 0 of 20 |

The first version reconnected each node as soon as its task had failed over, and all its samples over 1 s came in the
second half of a run. The detector learns from silences that end within twice its timeout, so it probably took those
outages for fades and raised the timeout. The timeout itself was not recorded. The benchmark now uses the median
downtime of the field scenarios. A fleet with frequent outages of under a second should expect the first two rows.

## Rates

`go test ./test/e2e -run XXX -bench TaskRate -benchtime 500000x` sends 32-byte messages through one stateful task on
three nodes. `go test ./internal/execution/subprocess -run XXX -bench .` measures the protocol alone. All values are per second.

| Run | Load average on 8 cores | In-process | Go subprocess | Python |
| --- | --- | --- | --- | --- |
| Cluster | 76 | 45,200 | 29,500 | 18,500 |
| Cluster | 58 to 118 | 49,900 | 24,100 | 13,400 |
| Cluster | 59 to 75 | 31,100 | 21,800 | 24,000 |
| Cluster | 24 to 47 | 57,700 | 27,000 | 21,100 |
| Cluster | 13 to 14 | 84,500 | 58,800 | 42,200 |
| Protocol alone | 98 | | 114,000 | 52,500 |

Python met its target of 10,000 in every run. The Go subprocess met its target of 50,000 only in the least loaded run.
No run had an idle host.
