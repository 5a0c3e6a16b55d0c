# A transport that sends less when its link is full

## Problem

On `narrowband`, `bbb3013` offered 2,500 kbit/s on links of 800, and stayed there after load and faults had ended. A temporary census of packets
showed who sent it, per node and second:

| Packets; kbit | `bbb3013` | Budget, duplicates, sessions, relay | And the rate limit, and the clients' and logs' changes | All, with the control plane's |
| --- | --- | --- | --- | --- |
| Probes with payload | 102; 786 | 3; 18 | 2; 8 | 1; 7 |
| Empty probes | 10; 8 | 11; 5 | 9; 5 | 6; 3 |
| Retransmissions | 66; 537 | 28; 163 | 7; 21 | 2; 9 |
| Second copies | 89; 259 | 3; 4 | 2; 2 | 0.4; 1 |
| Handshakes | 47; 203 | 4; 19 | 3; 16 | 2; 12 |
| Only an ack | 73; 38 | 57; 30 | 44; 23 | 13; 7 |
| Relay | 19; 42 | 0.3; 0 | 0.2; 0 | 0.1; 0 |
| All kinds, with clients | 720; 2,473 | 387; 707 | 254; 327 | 117; 207 |
| Route changes in the run | 2,559 | 28 | 16 | 4 |
| Delivery after the load | Not in 60 s | 42 s | 32 s | 3 s |

Each column is one run of seed 12, on three cores of a busy 32-core host. The second column has only the changes of this entry.

## Design

The policy is in types without goroutines or clocks, and the simulator's model uses those of package `congestion`. T is the failure timeout.

| Rule | Where |
| --- | --- |
| One token bucket per node admits 48 writes per T, and an eighth of the uplink divided by the time scale. Empty probes may use all of it, and take turns when it is overdrawn. Redundant bytes may use half. | `congestion.Budget` |
| A peer is *silent* once its first probe is overdue too. It gets no data, and urgent messages only from the spare budget. The probe interval grows only after T. | `probe.go` |
| The first packet from a silent peer makes its probe due. So does the first packet from anyone after this node's own fade, for all peers that fell silent with it. That is why backoff costs no time. | `recordFadeEnd` |
| A copy saves a round trip, so none is sent where that is shorter than a heartbeat interval. | `IsCopyUseful` |
| After loss behind a long queue, a path is limited to the highest rate that it has acknowledged. If two paths see that, so is the uplink. No class is exempt; urgent messages may run 50 ms ahead, and others 25. The limit follows the delay upward while a sender waits, and doubles every 10 s otherwise. | `congestion.capacity` |
| An urgent message is dropped if an equal one is unsent, or unacknowledged in a stall. Any other equal one has probably been handled, so the new one is a new request. | `lane.isDuplicate` |
| A sender states how long its ack may wait: 25, 50 or 100 ms, by T. A gap before a datagram from a sender that holds nothing needs no ack. Both use flag bits that `bbb3013` ignores or honors, so there is no new protocol version. | `ack.go` |
| Dials are 12 ms apart times the time scale, and take at most half the uplink. A message to an address uses a session that leads there. | `dialPacer` |
| A relay is sought after the *transport* has had no ack for 2 T, from the node's budget, and among peers with a session first. A node that is behind waits, but at most 16 T: a standing overload would otherwise make one failed link permanent. | `relay` |
| A packet that is acknowledged after a later one teaches the sender how late packets can be. It then ignores the packet threshold for 10 s. | `reordering` |

## What each change gains alone

Tests in virtual time, which differ only in the transport:

| Test | `bbb3013` | Now |
| --- | --- | --- |
| 30 peers are silent for 4 s: packets; kB | 3,694; 2,171 | 570; 77. With T = 2.4 s: 238; 78 |
| Twice the capacity is offered to ten peers: bytes sent as a multiple of the link, urgent; data | 6.6; 3.2 | 1.1; 1.2 |
| The same from ten peers to one | 6.5; 2.9 | 1.2; 1.2 |
| Bursts of 64 KiB every 3 s on 800 kbit/s: amplification; latency p50 | 2.39; 1,220 ms | 1.27; 890 ms |
| A node dials 30 peers on 800 kbit/s: kB; duration | 304; 2.5 s | 119; 2.3 s |
| Packets are delayed by 0 to 50 ms each: Mbit/s of 20 | 0.6 | 16 |
| End of a fade to delivery, maximum: urgent; data | 52; 93 ms | 45; 88 ms |

On real processes, 3 MB through a TUN relay took 8.1 s with reordering, and 8.5 and 9.0 s without; that includes the [client's change](client-scarcity.md).

`narrowband`, seed 13, with everything but one change. One run each, three at a time on three cores, so differences in latency below about 20% mean nothing.

| Without | Packets/s | Amplification | Queue overflows | Failover p50 / p99, s | Latency p50 / p99, s |
| --- | --- | --- | --- | --- | --- |
| Nothing | 116 | 20.5 | 4,922 | 3.4 / 5.6 | 1.6 / 7.4 |
| The rate limit | 122 | 22.6 | 12,338 | 3.5 / 10.5, and 2 false failovers | 1.5 / 9.1 |
| The budget, the backoff and `IsCopyUseful` | 142 | 24.5 | 8,157 | 3.5 / 6.2 | 1.4 / 6.6 |
| The longer ack delay | 133 | 20.2 | 5,861 | 3.5 / 5.5 | 1.3 / 6.2 |

No single omission brings the collapse back. Duplicates, dials and the relay were not removed one by one on real processes.

Two changes of the log were removed in the same way, on seeds 12 to 14. Without its shorter checkpoint interval, latency was 1.4 to 1.5 / 6.2 to 7.0 s, against
1.5 to 1.7 / 6.4 to 8.0 with it. Without its windows that follow the link, it was 1.6 to 1.8 / 6.4 to 10.7 s. Neither changed the amplification by more than the seeds do.

## What it costs on fast links

`bbb3013` against the whole product in the middle of these changes, as p50 / p99 in ms:

| Scenario | Failover | Latency | Packets per node and second |
| --- | --- | --- | --- |
| `smoke`, medians of six seeds | 698 / 1,735 → 632 / 1,160 | 607 / 1,757 → 589 / 1,447 | 640 → 566 |
| `field_small` for 60 s; one run, and two | 633 / 990 → 660 / 955, 662 / 889 | 626 / 1,386 → 630 / 1,641, 624 / 1,500 | 954 → 882, 880 |
| `degraded_radio` with 19 nodes | 2,408 / 3,749 → 2,441 / 3,801 | 5,167 / 10,259 → 5,126 / 10,058 | 873 → 701 |

The higher latency p99 of `field_small` was not traced. All of `degraded_radio`, for 75 s, had a failover of 2.0 / 3.6 s and a latency of 4.0 / 14.4 s, before the stricter
evidence for a limit. `BenchmarkLoopbackRequest` takes 37 to 39 µs of CPU instead of 35 to 38.

## Why a link with 1% loss carried 15 of 20 Mbit/s

One stage with 300 inputs of 4 KiB a second, on three nodes, delivered 243 results a second without loss, and 176 to 181 with it. A trace of the
windows showed the sender alternating between an empty queue and 500 kB. At 17 losses a second an ordered lane is nearly always waiting for a
retransmission, so commits, and then new writes, come in bursts. That has two effects:

1. The first packets of each burst find an empty queue, and only the best sample of a round counts. So the windows grew to 400 to 800 kB on a path
   of 180, and the radio's queue overflowed. A window now grows after a pause only as far as the acknowledged rate: 197 to 202 results, at 16.2 Mbit/s.
2. Between bursts the link idles, because the log's window is too small for two hops that each wait for retransmissions. With 250 ms of the commit
   rate instead of 100 in that window, and the first fix, the link carried 19.2 Mbit/s. But the chain then stopped forwarding, and results fell to 148. So that
   change needs a chain that stays aligned, and was not made. Without the first fix it gained nothing, which is probably why earlier experiments with larger windows failed.

Bounding the growth of every window gave 207 results, but cut a flow with 50 ms of jitter from 13.9 to 7.9 Mbit/s, and a reordered one from 16 to 12.

## What failed

| Version | Result |
| --- | --- |
| The windows rest at the measured rate, instead of a separate limit | Ten minimal windows exceed a narrow downlink: 3.8 to 5.2 times the link. Fifteen degraded flows got 5.7 Mbit/s instead of 17. |
| One rate that grows whenever a sender waits and a sample has no queue | Each burst raised it, as with the windows above: amplification 1.92 for bursts. It now grows from the acknowledged rate, and an overflow returns it to the peak. |
| Copies wait only for the uplink's limit | Ten senders of urgent messages to one: amplification 2.2, and no drain. |
| Two lost packets behind a queue start a limit | With 5% loss, jitter and fades, 554 of 3,000 messages met a limit on a link that never overflowed; now 85. A `degraded_radio` of 19 nodes had a failover p99 of 6.3 s, against 4.3 without limits and 3.8 now, in single runs. |
| The stricter evidence also for keeping a limit | The standing overload sent 1.4 times the link. |
| The relay counts silent peers itself | It worked, but the budget does that for all optional work. |
| No pacing of a fade's backlog, to save its constants | The p98 of data rose from 382 to 415 ms. |

## Left

- The aim of fewer constants is missed: 12 went, and 19 came. Of those, 7 and 6 are durations. No absolute rate is left.
- A limit needs loss. A radio with a queue of seconds is bounded only by the windows, which guarantee 8.7 kB to each peer. Taking delay alone for
  overflow would throttle a fleet that is short of CPU, and a path that has become longer. The testbed has no such radio.
- The limit counts payload. Heartbeats, acks, handshakes and the API's socket are not delayed by it, and only reduce what it measures.
- `MeasureUplink` reports up to the rate of a fast link from 30 s after an overflow, so sizes that follow it change back and forth on a quiet, slow node.
- A zone that restarts on a narrow link still sends about twice the bytes that its handshakes need.
- A write carries one peer's packets, but a heartbeat and a train to the same peer remain two channel accesses. Bare acks are a tenth of the
  packets on a mesh, and no service causes more than a third of them.
- The simulator's model has the budget, the limits and the duplicates, but no probe payloads, ack delays, reordering or dial spacing.
