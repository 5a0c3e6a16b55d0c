# EPaxos with and without the fast path

## Problem

The fast path commits in one round trip, but needs 12 of 15 votes and causes the difficult case of recovery. Without it,
every command takes two round trips to a majority. One command is on the path of every failover.

## Numbers

Commit fd9cb63 adds a switch with which the coordinator sends `Accept` as soon as a majority has answered `PreAccept`.
The next commit removes it.

At that commit, `go test ./internal/node/controlplane/scheduler -run FastPathComparison -v`: 48 simulated nodes with the production
control plane, detector and scheduler; 15 voters, whose replacement is disabled; 20 ms one way plus up to 10 ms of
jitter, 1% loss with retransmission, 10 ms per fsync, no fades, one seed. Each row has 200 sequential commands from one
voter, timed from `Propose` to its result, and 50 crashes of non-voters, timed until the new owner sees its assignment.

| Dead voters | Fast path | Commit p50 / p99, ms | Crash to assignment p50 / p90 / max, ms |
| --- | --- | --- | --- |
| 0 | **On** | 65 / 68 | 465 / 482 / 503 |
| 0 | Off | 121 / 126 | 522 / 537 / 546 |
| 1 | **On** | 66 / 70 | 465 / 483 / 493 |
| 1 | Off | 122 / 127 | 523 / 538 / 568 |
| 4 | **On** | 142 / 146 | 544 / 552 / 565 |
| 4 | Off | 125 / 131 | 526 / 545 / 554 |

## Decision

The fast path stays. It saves 57 ms of the median failover, whose target is 700 ms.

With four dead voters there is no [fast quorum](epaxos-fast-quorum.md), and the fast path costs 17 ms: the coordinator
waits a quarter of a round for votes that cannot arrive. That lasts only until the dead voters are replaced.

The crashes are one at a time. Concurrent commands that conflict take the slow path in both variants, so the gain in a
mass failure is probably smaller; it was not measured.
