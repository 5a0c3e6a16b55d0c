# Clients on narrow, fading and reordering radios

## Problem

On `narrowband`, clients and the API sent 48 packets per node and second before any fault, and 110 during the collapse. Their constants assumed fades
of 300 ms: after 0.3 s of silence a client dialed a spare node, after 0.8 s it closed the connection, dialed others with a hedge every 150 ms, and sent
its unacknowledged messages again. A handshake is about 6 kB, and a link of 800 kbit/s queues 10 kB. An idle stream cost three packets for each keepalive.
On a loss-free path that reorders packets, a transfer took over six times as long.

## Changes, each alone

All figures are from the tests named, in virtual time, at 40 ms and 20 Mbit/s.

| Change | Test | Without | With |
| --- | --- | --- | --- |
| Routes and `Discover` announce the failure timeout T. Silence timeouts grow by T - 400 ms and by the longer keepalive interval, T/3. | `TestLongFadeCausesNoHandshakeAndNoRepetition`: a fade of 3 s | Both clients move to the spare node, which receives 130 packets | No packet to another node, and no message twice |
| Hedges of dials and probes, dial slots and retries follow T. | `TestClientWithoutRadioOffersBoundedTraffic`: 30 s without any node | 176 kbit/s | 52 kbit/s; resumes 1.1 s after the outage |
| A write delays the connection's packets by RTT/64, at most 1 ms. | `TestSmallMessageTakesOnePacket`: 100 echoes | 410 packets | 214 |
| The socket restores the order of packets. | `TestReorderedPacketsAreNotSentAgain`: 2 MiB, delays of 0 to 50 ms | 14.3 s; 5,812 packets | 2.2 s; 1,942 |
| Python asks one node at a time, and doubles that number after T/2 without an answer. | `test_search_ends_at_first_live_node` | A TLS handshake with up to 32 nodes at once | One for each node up to the first live one |

The price: a client leaves a lost node after 4.1 s if T is 3.2 s. No failover ends sooner than T either. Stalled connections of one endpoint share the
probe rate of four, so a node in a fade does not probe each of its clients at the full rate.

A node lengthens its keepalive interval only for a client that sets `follows_failure_timeout`, because 250 ms is documented.

## A failed route

With those changes, the cut link of `mesh_faults` still made clients and the API send 70 to 95 handshake packets per node and second, and seven times their
usual bytes. Full queues silenced one stream after another, and each silence cost four dial attempts and the unacknowledged messages. Now:

- A client keeps a silent connection for 3 s instead of 0.6 s, and dials twice instead of four times.
- After two silences in 10 s, a stream waits 3 s for its node, and stays where it is instead of following routes. A third real loss in those 10 s costs it 2.4 s more.
- The congestion controller obeys the rate at which its link last overflowed, as the transport between nodes does.

Together they lower the bytes per payload byte in `TestRepeatedSilencesOfAllNodesCauseFewRepetitions` from 3.03 to 2.24; I had guessed below 2. The rest is
what the outages drop. The client without any node sends 43 kbit/s.

**The kept connection and the rule after two silences were removed again,** with that test; `b41a82cb` has them. A client that waits longer learns too few new addresses
when every node changes its own within seconds. `TestPromisesHoldUnderAddressChanges`, with 28 runs at once on 32 cores:

| Client | Runs that did not finish in 50 or 60 s | Bytes per payload byte |
| --- | --- | --- |
| With both | 3 of 14 | 2.24 |
| With only the kept connection | 1 of 28 | 2.87 |
| With neither (chosen) | 0 of 14 | 3.03 |

The published figures of `mesh_faults` were measured with both. To bring them back, a waiting stream must keep learning addresses.

## Reordering, and the QUIC library

The fork of quic-go declares a packet lost when three later ones are acknowledged. With 50 ms of reordering at 20 Mbit/s that is nearly every packet.

| Option | Assessment |
| --- | --- |
| Upstream quic-go v0.67, which adapts its thresholds | It offers only NewReno and Prague: 4.6 of 20 Mbit/s at 1% loss, and 0.5 on a degraded link ([measured earlier](transport-congestion-control.md)). |
| Upstream, with the controller replaced through `unsafe` | Rejected on paper. A program that imports `client` may select any later version, and would fail at run time. |
| A patched copy of upstream in this module | Rejected on paper: we would maintain a QUIC stack. A `replace` directive does not reach programs that import `client`. |
| Ignore spurious losses in the controller | Rejected on paper. The window would hold, but the library still sends each packet again. |
| Sort packets below the library | Chosen. Packet numbers are encrypted, so the sender writes a sequence number into two marker bytes of the connection ID, and the receiver restores them. It costs 3 bytes a packet, and other QUIC implementations see ordinary packets. |

A flow waits for a missing packet only after one has arrived late. Delete `reorder_buffer.go` and `packet_sequence.go` when the fork has upstream's thresholds.

## Address changes

Without its path manager, the fork follows the source of any authentic packet, unvalidated. Enabling the manager looked like the fix, but a migration
replaces the congestion controller without a callback, and without the lock that `SetCongestionControl` takes. Reinstalling ours from a timer would be a data race
that a client can provoke. So the controller validates instead: a new address gets two packets and the stall probes until it acknowledges one.
A late packet is given the source of the newest, so it cannot move the connection back. That last part does not cover clients of other implementations.

## Wrong guesses

- The longer timeout under congestion outlasted the exclusion of the other node, so a stream whose two nodes had changed their addresses alternated between them
  for over 30 s. An independent model tester found that with the reproducer of HANG-16. A stream now tries each address of a route once, and then searches.
- Clients left a node as soon as it reported itself detached, which it does briefly after a long fade: 51 of 216 stream attempts in one run of `narrowband`, and as many back.
  They now wait as long as their silence timeout is extended.
- The coalescing delay started at time zero. In virtual time the library's monotonic clock is negative, so that was the far future, and a test spun for ten minutes.
- The first probe test also counted the server's probes, and showed 61 against 51 packets. The client alone sends 22 in a fade of 2 s.
