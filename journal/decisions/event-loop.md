# One event loop per node, behind one platform interface

## Problem

The starting design made four protocols deterministic state machines and left the proxy and the task runtime as
ordinary concurrent code. But exactly-once delivery is decided between those parts: a checkpoint permits a trim, a trim
races a failover, a failover races a replay. A simulator that stops at the replicated log would miss these.

## Options

| Option | For | Against |
| --- | --- | --- |
| `Step` in, `Ready` out for each protocol, as in etcd's Raft | Pure values; no callbacks | Each protocol needs a driver for the node and another for the simulator, and the drivers hold the ordering bugs |
| Goroutines everywhere, tested under `testing/synctest` | Idiomatic | Virtual time, but no reproducible schedule |
| **Every part takes a `platform.Env` and runs on one loop** | `node.New` is the only wiring, and a seed reproduces a whole cluster | Callbacks; one core for protocol work |

We took the third. A node of the first fleet handles about 100 appends a second, so one core is no limit. Task code,
TLS and fsync run on other goroutines.

## Consequences

- `Store.Get` is a synchronous read on the loop. It keeps the protocols simple and usually hits the page cache, but a
  cold read on slow flash delays heartbeats by that read.
- Map iteration order must never reach a message or a timer. `TestSeedReproducesTheRun` fails when it does.
- The simulator replaces the WAL with a model of its contract, so the WAL has its own fault tests. It [runs the transport](simulated-transport.md).
- Checkpoints and large values are ordinary log entries. The design gave them a separate transfer path; as entries they
  need no replication, repair or deletion logic of their own.
