# A testbed whose record can be trusted

The testbed is both the fault test and the benchmark, so a wrong record either hides a bug or fakes a gain. All numbers
here are from an 8-core machine that other work kept at 87-99% CPU, unless stated.

## Records that survive SIGKILL

A node that is killed must not take with it the record of an output that a reader has already received.

| Option | Problem |
| --- | --- |
| Batches through a pipe | The last batch is lost, so the checker would have to excuse outputs without a cause, and with them real bugs. |
| One write per record | 20,000 system calls a second at 600 nodes. |
| **A ring in shared memory** (chosen, the only one built) | 256 KiB of RSS per node. A full ring blocks the node; the report says so if that happens. |

A record is readable before its effects exist. So after all machines have been read at time t, the causes of all earlier
records have arrived, and sorting by time gives a causal order. Checker and measurements took 1.3 s of CPU for 40 s of
`field_small`. That suggests a third of a core at `field_peak`, which has not been run.

## What "accepted" means

The checker cannot see commits. An output counts as accepted when any reader receives it, which fixes its step and,
through the hash chain, all earlier ones. Only fixed steps are checked against their edges, so a fenced instance may
compute what it likes.

Wrong guess: the same rule was applied to published messages, and the first `smoke` run reported 87 acknowledgements
with no synced copy. The payloads were in the WAL files. A source task receives a published message *before* it is
logged, so only the acknowledgement accepts it.

Known slack: a snapshot counts as a checkpoint only when the next one is taken, so P3 allows a replay from the
second-last snapshot.

## Disks

- Scanning WAL files for sampled acknowledgements races with trimming, and cannot show that the fsync came first.
  Instead, writes stay in memory until `Sync`, which records the sampled payloads that it made durable.
- Copying a running node's directory for `stale_disk` gives an inconsistent image, or stalls the node. Instead, an undo
  log starts 5 s before the fault.
- Not emulated: a removal that a power loss undoes.

## The first `field_small` runs measured the clients

Delivery stopped for 40-70 s as soon as load began, in two runs of two. The first guess was that other programs had
taken the CPU, but the second run started on an idle machine. A profile of the testbed's own process showed dials and
TLS handshakes at the top: 200 clients started together, shared 0.6 cores against 60 node processes, answered the delay
with hedged dials, and so starved themselves and the coordinator.

| `field_small`, 25 s | Failover p50 | Latency p50 |
| --- | --- | --- |
| All clients start together | 26,877 ms | 34,326 ms |
| Paced connects, producers spread over a third of warmup, nodes at niceness 5 | 1,717 ms | 949 ms |

The three changes were not measured separately. They remove an artifact, since real clients do not share a CPU. They did
not remove the client's feedback loop: the next full run, not profiled, had the same symptoms at its first node losses.

That run also exposed a second collapse, which outlasted the faults. To tell causes apart, the report
gained traffic by node and a note for late faults. At half size it showed two of six masts sending 15 of their 20 Mbit/s
on average, and two others 6.

## Readings of the definitions

- **Catch-up** needs an end of "the fault's backlog". It is the last failover in that pipeline. Pipelines that lost only
  a follower are not samples; they would dilute the percentiles.
- An idle pipeline was first charged 38 s of catch-up, for the probe of an unrelated later fault. Without load, a sample
  now ends with its backlog.
- A 200 ms pause of all voters first counted 27 unavailable tasks. They resumed within 1 s, so they were never samples
  to leave out.
- The probe is published when the worker confirms the fault, because an earlier one can reach the old instance. The
  sample still starts before the command is sent.
- Every task holds a hash chain, so even a stage without `state_size` is stateful. A source therefore logs its input
  as well as its output, which raises the floor of `radio_amplification` for the survey pipeline from 2.0 to 2.4.
