# Emulating a mesh of shared cells

## Problem

Every figure assumed a private link for each node. On a real radio, nodes share airtime, a small packet costs a channel access, and distance costs
backhaul. A prototype showed that `bbb3013` collapses there, so the testbed and the simulator need the same mesh, without root, and cheap enough for 144 nodes on 12 cores.

## One machine: queues in shared memory

A hop's queue is one atomic integer: the time at which it will be empty. The sender enters all queues of the route at once, and writes the sum of the delays
in the header that the testbed's radio already had. The receiver holds the packet for that long. A process that forwards packets was not tried: it would add two system
calls and a wakeup to each of 100,000 packets a second, and its own scheduling would become radio delay. `platform/sim/mesh` is the one model; the simulator keeps it on the heap.

In the profiles of four nodes, the mesh took 1.7% of the CPU time, and the radio's timer, with all receiving, 8%. `mesh_faults` on `bbb3013` uses 7.2 cores for its nodes, and about
1.2 for its 480 clients and the checker.

- The shortest path is 3 ms, so a node polls its socket every 4 ms instead of every 20. The timer slack stays at 1 ms, from the mean path. A slack from the shortest path would need a wakeup for almost every packet.
- Senders find a node's cell in a shared hash table, which the coordinator fills on all machines. Clients have ephemeral ports, so their packets carry their cell.

Known bias: a burst waits in each queue as if it had arrived there at once, so on a route of several equally slow links its last packet is later than with real pipelining.
Entering each queue at the true arrival time would reserve it in the future, and block packets that come earlier.

## Several machines

Each machine has its own queues, and the coordinator reads them every 100 ms. Each gets the fraction of a hop that the others left, or its part of the demand in an overload.

**Wrong first guess:** divide each packet's airtime by that share. For Poisson arrivals that has the right mean delay, and its test passed. Real traffic is bursty: after another
machine's burst, the share is 2%, and a few packets fill the queue of an idle hop. Real nodes showed it, and so did a model with bursts of 1 to 40 packets of 0.75 ms on ten unequally loaded
machines. Each entry is the mean delay, the drops and the throughput:

| Load | One queue | Airtime divided by the share | Only draining slowed | And the largest backlog for all | And the backlog weighted by demand (chosen) |
| --- | --- | --- | --- | --- | --- |
| 0.7 | 15 ms, 0.1%, 0.70 | 19 ms, 5%, 0.66 | 7 ms, 0%, 0.70 | 18 ms, 0.4%, 0.70 | 9 ms, 0%, 0.70 |
| 0.9 | 31 ms, 1%, 0.89 | 31 ms, 13%, 0.78 | 9 ms, 0%, 0.90 | 58 ms, 10%, 0.81 | 20 ms, 0.1%, 0.90 |
| 1.1 | 69 ms, 10%, 0.99 | 48 ms, 24%, 0.84 | 18 ms, 0.1%, **1.10** | 88 ms, 31%, 0.76 | 63 ms, 7%, 1.03 |
| 2 | 98 ms, 50%, 1.00 | 88 ms, 55%, 0.91 | 95 ms, 49%, 1.03 | 98 ms, 61%, 0.78 | 97 ms, 52%, 0.97 |

The plain mean of the backlogs acted like no common backlog. The chosen rule is optimistic below saturation, because a machine sees the others' bursts only 100 ms later.

### Check on real nodes

`mesh_quarter` reduced to 24 nodes, 6 cells in 3 columns, 40 pipelines, 200 messages a second, 0.96 channels and 16 Mbit/s of backhaul, for 30 s without churn, with the product of `bbb3013`.
All workers were processes of one machine, on two cores; separate machines were not tried. One further run, of one worker at 0.8, shared its cores with another cluster, and had 38.7 / 59 s.

| Load factor | Run | Latency p50 / p99, ms | Mean cell; link | Overflows in cells; links |
| --- | --- | --- | --- | --- |
| 0.4 | One worker | 585 / 1,140 | 59%; 43% | 149; 1 |
| | The same, profiled, with a collapse of 4 s | 616 / 4,605 | 64%; 45% | 16,827; 280 |
| | Three, first guess | 570 / 1,187 and 606 / 1,315 | 60%; 42% and 60%; 41% | 0; 1,118 and 5; 548 |
| | Three | 530 / 857 and 518 / 1,029 | 56%; 40% and 57%; 40% | 0; 0 and 0; 71 |
| | The simulator | 517 / 889 | 45%; 39% | 0; 0 |
| 0.8 | One worker | 2,019 / 16,635, 3,316 / 21,676, 2,028 / 11,828 | 75 to 79%; 64 to 69% | 0 to 203; 4,047 to 12,026 |
| | Three, first guess | 7,562 / 28,186 and 11,123 / 33,756 | 73%; 63% | About 5,000; about 21,000 |
| | Three | 2,450 / 23,992 and 1,396 / 10,998 | 74%; 65% and 77%; 69% | 0; 7,625 and 0; 3,176 |

So several workers have the capacity of one, and a latency that is about a tenth lower under moderate load.

## The simulator

Its transport is a model without packets for acknowledgements and probes. In a mesh it charges a probe and its answer, and half of the acknowledgements, as the prototype
did after a [census of real packets](packets-per-node.md). It still makes 28% fewer channel accesses than real nodes in the table above, probably because its clients are no
QUIC connections. **It overstates what a cell can carry; confirm capacity in the testbed.** Its collapses are too long: with `bbb3013` and `mesh_faults`, it delivered nothing
in the 80 s after the cut, whereas real nodes resumed after about 10 s. That run took six minutes, and the reduced scenario takes seconds.
