# All node traffic in sealed packets

## Problem

Data between nodes used QUIC streams, and only heartbeats and small urgent messages used the datagrams of
`transport-datagrams.md`. In a profile of `field_small`, quic-go's connection loops had 21% of the samples and its send
queues 9%. A quarter of all packets carried only an ack. A new owner also needed a handshake with each peer whose
connection had been closed as idle.

## Options

| Option | Verdict |
| --- | --- |
| Change the ack frequency in a fork of quic-go | Not built. It leaves the goroutines, the timers and the handshakes. |
| Tuned TCP | Less CPU than QUIC, but the longest tail, and it needs Linux 6.15 with BBR. |
| **One recovery layer on the session keys; QUIC only for the handshake** | Chosen. We now own loss recovery, but still no key exchange or cipher. |

The stream design is in the parent of commit `c8fac30`, and in the tag `baseline`.

- Packet and message numbers belong to a pair of processes, not to a session. That removed the code for retiring,
  upgrading and choosing between connections.
- Each fragment names the first message that its sender still holds. So a restarted receiver, or one whose sender has
  discarded a queue, needs no exchange to synchronize.
- An ack waits up to half a round trip (at most 25 ms), so the reply after an fsync carries it. A gap is reported at once.
- One pacer serves the node, so a backlog waits in our priority queues and not in the radio's.

## Against TCP and QUIC

Send to reply for 4 KB messages, 35 a second on each of 20 connections, 14,000 samples. All six ran at the same time, once,
over one packet-level emulator with network namespaces, no jitter and no bandwidth limit. Tuned TCP is TLS with BBR, a
5 ms minimum RTO and delayed ack, and thin-stream timeouts.

| p50/p99/p99.9, ms | 40 ms, 1% loss | 150 ms, 5% loss | CPU µs per message at 1% |
| --- | --- | --- | --- |
| Tuned TCP | 43/123/201 | 304/1,033/1,581 | 288 |
| Stock quic-go | 42/117/158 | overloaded: half unanswered | 487 |
| Sealed packets | 41/107/145 | 260/532/676 | not measured in this run |

## Against the stream design

| Field link | Streams | Sealed packets |
| --- | --- | --- |
| Node CPU in the testbed (`cpu-per-message.md`) | 2.05 cores | 1.66 |
| `BenchmarkFieldLoad`: packets; bytes per payload byte; CPU µs | 6.0-6.2; 1.14-1.17; 312-324 | 5.2; 1.12; 282 |
| Memory per peer with data | 57-60 KiB | 9 |
| First data message after a long idle period | 1.5 round trips | 0.5 |
| Data, one way, p99 | 96 ms | 94† |
| End of a fade to delivery of data, p50/p99 | 92/187 ms | 67/93†, without loss or jitter |
| Heartbeat p50 beside one saturating flow; 15 outbound; 15 inbound | 62; 74; 73 ms | 46; 61; 49-65† |
| 15 senders start at once, first 3 s: heartbeats lost; amplification | 16%; 2.0† | 8-10%; 1.8† |
| Degraded link: one flow; amplification of 15 | 14.3-15.5 Mbit/s; 1.24† | 16.8; 1.13-1.21† |

† In virtual time. The other figures are from real sockets on a loaded host, so the rows with one † favor the new design.

A wrong guess: we expected the p99 of data to fall. It did not, because 3% of three-packet messages lose a packet, and
any retransmission costs a round trip. Only redundancy removes that, and radio bytes are scarcer.

## Congestion control

Each row adds to the one above. In the incast case, about 5 points of the heartbeat loss are not overflow: the first
heartbeat of each sender has no keys, the link loses 1%, and some are in flight when the count ends.

| Change | Effect |
| --- | --- |
| Node-wide pacer, old controller | Heartbeat p50 beside one flow 53 ms. Incast: 14% lost, small messages p99 860 ms. Degraded amplification 1.31-1.34. |
| Target queue of 10 ms instead of 25; probes repeat no bulk data, and wait while acks arrive | 44 ms. 11%, 692 ms. 1.21-1.26. |
| Behind a queue, a window is at most twice what the last round delivered | Incast: 12%, 453 ms. |
| Loss behind a queue shrinks the window at once; a cap on the jitter allowance | Incast 10%. Degraded 1.14-1.20. |
| Twice that penalty, and one for the uplink | Incast 8-10%. Degraded 1.12-1.17, but one flow only 13.7 Mbit/s. |
| Assume more jitter until it is measured | One degraded flow 16.8 Mbit/s; 15 have 1.13-1.21. |

The bound for one degraded flow is 14 Mbit/s again. The original amplification bound of 1.2 failed in one run of eight,
with 1.205, so that bound went from 1.4 to 1.25. Headers and 5% loss alone give 1.10. The likely cause of the rest is that
a path which starts behind a queue overestimates its own length.

## The handshake storm

A client that was short of CPU took slow handshakes for lost ones and started more: up to 37 addresses with 4 attempts
each. Delivery then stopped for 40-70 s. An attempt now needs one of the endpoint's slots (4 for a client, 32 for a node),
and hedges back off while half are taken. A slot expires after 500 ms, so dead addresses cannot hold them all.
Doubling the hedge interval unconditionally was tried first, and failed the test of a dial through a 280 ms fade.

## Windows that collapsed without a queue

`TestEveryNewSessionFillsALongPath` failed in CI with 1.6 Mbit/s, and then in 69 of 229 repetitions. A trace of every
round showed two causes. The table has the first 4 s of 900 new sessions on the degraded link, with different radio seeds,
in virtual time. Each row adds to the one above.

| Version | Worst, Mbit/s | 1st percentile | 10th | Median |
| --- | --- | --- | --- | --- |
| Before | 0.7 | 1.2 | 5.0 | 10.9 |
| Hold 128 early packets, and use their arrival times | 1.6 | 2.4 | 8.2 | 10.9 |
| Limit a window to twice the delivered bytes only if the acks span half a round trip | 4.8 | 6.5 | 8.8 | 10.9 |

- When a hello was lost, the receiver kept 64 of the 91 packets of the initial window, and their wait counted as round-trip
  time. Loss behind delay means overflow, so the window fell from 128 KiB to the minimum.
- The round after an idle period ends with its first ack. If jitter put that one sample above the target, the window
  fell to twice that ack, about 10 KiB. Clients use the same code.
- The slowest remaining sessions are those that wait for QUIC to retransmit a hello.

With varied seeds, a third defect appeared. In 40 of 978 runs a flow was still below 10 Mbit/s from 8 to 13 s after its
link became degraded, at worst at 0.2. The additive increase kept the window just above the minimum, so the 1 s rebase
period never completed. The check for each option was 15 senders to one node, measured from 15 to 30 s.

| Option | Degraded flow | Cost |
| --- | --- | --- |
| Sum the time at the minimum | 2 of 400 below 10 Mbit/s | Not kept, because it does not remove the failures. |
| A minimal uplink window counts as the minimum | Not measured with varied seeds | The senders take the queue for the path: amplification 1.16 instead of 1.07. |
| **The same, but only if the acks are also 25 ms late** | 0 of 899; worst 11.6 | None measured. |

These options and their baseline also requested an ack per quarter of the smaller window, instead of the path's.
That was not kept: it barely helped the 2 Mbit/s link, and raised the median amplification of 30 senders to one node from
1.3 (21 runs) to 1.8 (147). That case remains a limit, at worst 1.9: 30 minimal windows exceed what the path holds.
