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
