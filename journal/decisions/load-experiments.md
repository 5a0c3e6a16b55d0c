# Load experiments in the simulator

## Problem

Flow control could be judged only on the testbed: three to four minutes and four cores per run, with other figures each
time. The simulator had no downlink limit, sent control traffic for free, needed no handshake, and drew `IsCongested` at random.

## Options

| Option | Result |
| --- | --- |
| Run the real transport on virtual time | Not tried: it has goroutines, a mutex and QUIC. |
| Model the transport on every link with a bandwidth limit | Built first. Two protocol tests that assume an ideal link failed (see below). |
| The same model behind `Link.HasTransport` | Chosen. Protocol tests keep exact timing, and their seeds keep their meaning. |

The model moves byte counts in trains of four packets, with two events per train, and calls the real congestion
controller. Experiments read the testbed's scenario files, so that the two can be compared.

Wrong guesses:

- The first model exempted urgent messages from the windows by their unsent bytes, and so always. The transport counts
  unacknowledged bytes too.
- Runs of one seed differed until each node had only one label. Protobuf encodes a map in random order; probably the
  snapshot's checksum then changes the size of a message, which matters once control traffic takes airtime.

## Against the testbed

Single runs of the flow control of `53e6b59`, on a busy 32-core host. Random selectors choose other nodes in the two.

| Figure | Testbed | Simulator |
| --- | --- | --- |
| `gray_failures`: latency p50; p99; maximum (s) | 0.56; 21.5; 41.0 | 0.50; 21.2; 41.2 |
| p99 with an fsync of 20 s; a full disk; an fsync of 1.5 s (s) | 38.1; 10.0; 6.2 | 38.0; 9.3; 3.2 |
| p99 with 500 kbit/s; with 40% loss (s) | **0.9**; 2.0 | **18.0**; 1.9 |
| Bytes sent (GB); false failovers | 6.79; 0 | 6.77; 1 |
| `overload`, 3 masts at 0.25 of their CPU: `goodput_ratio`; p99 (s) | 1.00; **1.6** | 0.78; **23.4** |
| All nodes at 0.6 | 0.00; 37.3 | 0.00; 39.7 |
| Four times the load | 1.62; 30.9 | 1.90; 29.2 |
| `double_loss`: failover p99 (s) | 2.0, from an earlier run | 2.3 |

Disk faults, fleet-wide overload and traffic agree. The simulator is much worse for a few nodes with a very slow link or
CPU. That is unexplained. A guess: a real node then loses its heartbeats and is failed over, whereas a simulated one keeps them, because its
timers and acknowledgements need no CPU, and its clients share its congestion controller. Confirm those two cases on the testbed.

The CPU cost, 100 µs per message and 20 µs per KiB, is an estimate. `limit_cpu` is relative to a node's own use, so
mostly their ratio matters.

A 60-node scenario takes one to three minutes on one core, mostly in the nodes' own code. So the benchmarks use 24 nodes
with the same load per node, and take 5 to 10 s each, or 24 s at the highest load. With 200 messages/s as the usual load:

| Load factor | 1 | 2 | 3 | 4 | 8 | 12 |
| --- | --- | --- | --- | --- | --- | --- |
| Results/s | 197 | 387 | 563 | 553 | 524 | 482 |

| CPU factor | 2 | 1.2 | 0.9 | 0.6 | 0.25 |
| --- | --- | --- | --- | --- | --- |
| Results/s | 195 | 148 | 30 | 3 | 0 |

## What the model exposed

With `HasTransport` and 20 Mbit/s in `RadioLink`, 300 seeds of random faults broke no promise. These tests fail with
`HasTransport`. None has been reproduced on real processes.

- `TestRetriesOfAWholeFleetDoNotOverloadTheTree` (since [fixed](../bugs/hang-59-control-plane-congestion.md)): of 100 requests, 24 execute in 120 s at 1 Mbit/s. All take 100 s at
  2 Mbit/s, and under 20 s at 4. Urgent consensus and relay messages fill the voters' links.
- `TestSlowLinksCarryEachFetchedEntryOnce`: 1.5 to 2 times the log is fetched when two sources share a downlink.
- `TestFaultCase17FullDisksSpareOtherPipelinesAndSurviveARestart`: the flooded pipeline has not delivered everything a
  minute after its consumer has resumed.
- `TestArtifactCopiesAreCollectedOnlyWhenUnused`: the owner or the standby has no copy at the instant of the check.

## `limit_cpu` on the testbed

Cgroups need privileges, so the parent stops and continues the node, and reads its CPU clock. The kernel updates that
clock for a running thread only at a tick, which can be several quotas long. A busy node therefore runs for its credit in
wall time, once per period; only a node with spare credit is polled.
