# Failover time

## Roofline

On the field radio, a hop takes 20 ms plus up to 10 ms of jitter, and an fsync 10 ms plus the wait for the one before it.

| Step | Least | Why |
| --- | --- | --- |
| Verdict | 385 ms | Outwait a 300 ms fade, a heartbeat interval, and two hops |
| Consensus | 65 ms | The 12th of 15 replies, and one fsync |
| Notice to the new owner | 25 ms | One hop |
| Manifest with the first append | 65 ms | The slower of two followers, and one fsync |
| Delivery | 25 ms | One hop |
| Sum | 565 ms | |

A fade on the path adds up to 300 ms. About six nodes are on it for half a second, so some 5% of failovers meet one, and the
p99 cannot be below about 800 ms.

## What was tried

| Change | Effect |
| --- | --- |
| Fence and copy the tail in one round, subscribe at the assignment, prefetch at the suspicion | In the baseline; see [Taking over a task](task-takeover.md) |
| **Fence while the assignment is in consensus** (`843791c`) | `field_small`, concurrent runs: the fence phase fell from 84 to 1 ms and the manifest from 108 to 67, but p50 only from 856 to 813, because replay and the first input were no longer hidden |
| **Sessions instead of connections** ([Sealed packets](transport-sealed-packets.md)) | `field_small` p50 685 with the row above, at a checkpoint factor of 2 and on a less loaded host |
| **Publish to the owner** ([Client failover](client-failover.md)) | p50 708 to 679 on 14 nodes |
| **Keep consumers on the new owner for 4 s** | The assignment also named a new standby, and clients moved there at once. Commit to receipt took up to 390 ms. Not measured alone |
| **Start repair and checkpoints 11 round trips after a failure** | Upstream owners repaired to the new owner while it needed its downlink. Not measured alone |
| Commit a small state instead of the published input (`3bd4da2`) | **Reverted** in `6ee2bb6`. It saved bytes and lost nothing, but the testbed rightly reported P1: the acknowledged message itself was on no disk |

## Early fencing

Fencing for epoch e+1 is safe for any node, because a fence only stops earlier epochs. So the voter that proposes a failover tells
the standbys at the same time, and their first round overlaps consensus. At the suspicion it already tells them who the next
standby will be, which hides that handshake.

The price is liveness: if the proposal never commits, the old owner is fenced and not replaced. It asks for a new epoch after
2 s, which needs a quorum.

Rejected on paper: writing the manifest in the fence round too, on condition that the witness has no newer one. A later owner
that finds both that manifest and a newer one of the old epoch cannot tell which was durable, without a larger quorum.

## The first runs at 600 nodes

| Run | Hosts | Failover p50 / p99, ms | Verdict to assignment, p50 | False failovers |
| --- | --- | --- | --- | --- |
| 80 s; invalid, with the reverted change above | 12, up to 81% busy, peaks of 94% | 783 / 1,526 | 124 ms | 23 |
| 100 s, after the changes of [Radio load](radio-load.md) | 19, mostly 50-70% busy | 686 / 1,018 | 90 ms | 3 |

The false failovers of the first came in bursts. We take them for stalls of the hosts, and did not prove that.

## Every full run

All complete runs of `field_peak` on 19 workers since the first that met the target. None broke a promise. One more was
abandoned with the tighter balancing of [Radio load](radio-load.md), and one when a worker's VM was lost.

| Commit | Seed | Failover p50 / p99, ms | Catch-up p99, ms | False failovers | RSS, MiB | Cores |
| --- | --- | --- | --- | --- | --- | --- |
| `6154a6e` | 3 | 664 / 910 | 2,972 | 1 | 60 | 53 |
| `3ba5e16` | 3 | 674 / 918 | 2,976 | 3 | 61 | 56 |
| `3ba5e16` | 31 | 678 / 942 | 3,548 | 2 | 60 | 56 |
| `d65de02` | 3 | 678 / 916 | 3,259 | 7 | 59 | 57 |
| `d65de02` | 32 | 671 / 934 | 3,318 | 3 | 67 | 57 |
| `d65de02` | 33 | 688 / 1,107 | 4,970 | 5 | 59 | 55 |

All tuning used seed 3, and it has the best figures. The next gain is in tasks whose standby failed a second or two before their
owner: they take 1.5 to 4 s, of which most is the checkpoint's transfer.
