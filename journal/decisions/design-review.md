# Design review

A model that wrote none of the code read it against its documents and its libraries.

## Defaults

| Finding | Fix |
| --- | --- |
| `furrow init` writes to the working directory, so `artifact: .` sent the authority's private key and an admin token to the nodes. | The command refuses an artifact with credentials. `client.PackArtifact` does not check. |
| The dashboard and Prometheus needed a `read` token, which can move or delete any cursor, and so discard unread results. | A `monitor` role that changes nothing. |
| `consume > FILE` acknowledged results that were only in the page cache. | It fsyncs a regular file first. The cost was not measured. |
| `consume --output-dir` names files by stage, partition and sequence. Another pipeline, or dead letters, replaced acknowledged results. | It refuses to replace other content. |
| `agent --data-dir .` deleted an existing `artifacts` directory. | A directory that no node has used may contain neither `artifacts` nor `tasks`. |
| `dev --dir` on a fleet's directory used its authority, and replaced `client.yaml` and `node1.pem`. | Refused. |

## Assumptions

| Relied on | Finding |
| --- | --- |
| `encoding/gob` | It omits a `*int` field that points to 0, so a failover restored nil. `task.Stateful` now refuses such fields. Empty maps and pointers to structs and arrays survived the same experiment. |
| quic-go, `http3/server_conn.go` | It allocates the announced size of a request's headers before it reads them: by default 1 MiB for each of our 4,096 streams, without a token. The limit is now 8 KiB. |
| fsync | New key files lacked the fsync of their directory. The WAL syncs its directories, and ends the process after a failed fsync. |
| X.509 with a wrong clock | No mismatch: nodes and the Go client verify at a fixed time, and certificates cover 1970 to 9999. |
| Connect size limits | No mismatch: 24 MiB admits 16 MiB in base64, and the token is checked before the body is read. |

## Formats

An 84 kB fixture holds a stopped three-node cluster: Go and Python checkpoints, trimmed logs, unread results, producer
positions, a dead letter, an artifact, a paused pipeline and a revoked token. Its test binds the ports that the fixture
stores, because the control state holds them. The refusals of newer disk and wire versions already had unit tests. A new
test on a real process also requires that the refused directory stays unchanged.

## Changed tests

| Change | Judgement | Repair |
| --- | --- | --- |
| A trial forces recovery when lost disks destroy the quorum | Weaker. It took the voters from the system under test, and had no bound, so it would have accepted the early shrinking that it once found. | It applies only if the voters shrank during the round, and at most once plus once per 100 seeds. The figures before were 10 in 600 with that bug, and 3 in 1,000 without. Only a run of thousands of seeds separates those. |
| `replog`: no records in three spaces, instead of no live bytes | Slightly weaker | Every space except disk marks. |
| `replog`: four log messages, instead of four messages | Weaker: other traffic was unbounded until the idle period. | The exact count of each service. |
| `runner`: both "Exposes" tests drop disk marks | As strict. Marks would expose the rollback before the client under test does. | None |
| `runner`: the producer test waits for one task, not for a healthy cluster | Weaker, and not needed | Restored; it passes. |

## Structure

Each step of a message and of a failover is in the package that `docs/architecture.md` names. No source file was much over
300 lines, so none was split. Of the reported duplicates, nearly all are generated code or import lists. Sorted map values, the
names of services and the lookup of a producer's tasks now exist once. `Group.ConfirmStored` and `pki.LoadTrust` had no caller.

`Network.Authenticate`, `KeepConnected` and `IsConnected` looked like remains of connections, but they keep handshakes off the
failover path. They are now `ScheduleHandshake`, `EnsureSession` and `HasSession`.

## Left as it is

- Two lost disks can destroy a quorum that has shrunk, and then an operator must force recovery.
- A wiped node knows no revocations. Without a `join` address it accepts `cluster bootstrap` from a revoked admin token, whose
  holder can then run code and read that node's credentials. Give every node, also the first, a `join` address.
- Nothing bounds the number of API connections that have finished their handshake but show no token.
- A `read` token can move every consumer's cursor, and a `publish` token can use every producer's name.
- Tasks run as the node's user, and can read its credentials.
- The authority has no name constraints, so a browser that trusts `ca.pem` trusts its key for every site.
- Some unexported methods are a bare verb whose noun is the receiver, such as `queue.push`. About 100 in the protocol code were renamed later.

# Second review: f9dbbc5 to 279e66f

Another model, which wrote none of the product code, read each change. It found no defect that loses data or gives a wrong
answer, and no weakened test. The changed steps of a message and of a failover are in the packages that `docs/architecture.md`
names. Its time of a suspicion was outdated, and is corrected.

## Findings

Each was reproduced in virtual time, and measured again after its fix (305564d).

| Finding | f9dbbc5 | With the defect | Fixed |
| --- | --- | --- | --- |
| After a refuted suspicion, a producer's backup stream kept its next batch, and sent it first at the next failover. Publish after a batch of 1 MiB: | Not run | 592 ms | 244 ms |
| The last packet of a backlog waited for nearly the whole pacing time. One message of 4,400 bytes, from the end of a fade: | 60 ms | 167 ms | 60 ms |
| Urgent copies went to dead peers for seconds. Mbit/s to four of them, in each of the first three seconds: | 4.5, 2.0, 1.1 | 8.5, 6.1, 3.8 | 6.2, 2.0, 1.1 |

## Tests

The new tests caught six of eight mutations. They missed a replaced stream that keeps sending, and a short urgent lane that
obeys the congestion window. Those two and the first two findings now have tests, each of which fails with its defect.

`TestBacklogOfAFadeDoesNotDelayUrgentMessages` varies between runs. It passed 800 of 800. Its worst median was 61 ms against
a limit of 90, and its worst p98 was 388 ms against 405.

## Left as it is

- Pacing also delays a backlog on an idle link. The last of 8 to 16 KiB arrives 118-148 ms after a fade, instead of about 60.
- A timeout that was learned during an overload falls slowly. Four minutes after a simulated one, 24 of 30 nodes were still
  above 500 ms, and the highest was at 851 ms.
- One voter audits each learner, so the learner's median is usually that voter's value. Two stalls of 280 ms on the voter
  raised it to 1.3 s for 10 s. That delays the replacement of a slow follower.
- A task reported `data_unavailable` at the end of an overloaded `field_small` run of 8331137, although the three nodes that it
  named were running. The cause was not traced. The state therefore does not prove that those nodes are lost.
