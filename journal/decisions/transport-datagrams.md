# Datagrams beside QUIC

This is the first design. `transport-sealed-packets.md` extends these datagrams to all traffic between nodes.

## Problem

A voter talks to all 600 nodes, and a standby must reach about 90 witnesses at failover. At 177 KiB of RSS per idle QUIC
connection, 600 connections exceed the 64 MiB of a node. Dialing on demand adds a round trip to the failover path.

## Options

| Option | Memory | First message | Verdict |
| --- | --- | --- | --- |
| Keep all connections | 57-60 KiB of live heap and stacks per peer | Half a round trip | Too large for voters. |
| Dial on demand | None | 1.5 round trips | Used for data. |
| 0-RTT resumption | A ticket | Half a round trip | Not built: it can be replayed, and still creates a connection per peer. |
| Keep only keys exported from the handshake | 7 KiB per peer | Half a round trip | Used for heartbeats and urgent messages of up to 4 packets. |

The starting design has QUIC only. The deviation adds no key exchange of our own: the TLS exporter gives one AES-GCM
key per direction, and nonces are counters that end with the process. The one unauthenticated packet, "unknown session",
only starts a handshake, and the old keys stay in use until that succeeds.

## Results

`go test ./internal/network/transport -run '^$' -bench .`: one run each, on a heavily loaded 8-core EPYC VM. The link has a
40 ms round trip, 10 ms jitter, 1% loss and 20 Mbit/s.

| 4 KiB messages | Datagrams, sent twice | Stream |
| --- | --- | --- |
| One-way p50/p99 at 35 a second, ms | 32/37 | 32/96 |
| Request and reply on loopback, one at a time, CPU µs of both ends | 128-132 | 123-128 |
| The same with 256 in flight | | 38-54 |

A node's field load (100 messages a second over 8 peers, with replies and heartbeats) costs 312-324 µs of CPU per
message for both ends and the emulator, in 6.0-6.2 packets and 1.14-1.17 bytes per payload byte. That is 30 nodes in one
process, so it leaves out the wakeups of separate processes. The profile is flat: quic-go's connection loop has 36% of
the samples and `sendto` 15%. About 1.5 of the 6 packets carry only an acknowledgement. quic-go fixes the
acknowledgement frequency in a constant, so removing them needs a change to the fork. That is the next CPU saving.

## What the tests changed

- A dial that needs only keys closes its connection after the hellos. Data that was queued meanwhile then needed a second
  handshake: 107 ms instead of under 70 after a peer's restart. The dialer now upgrades that connection.
- A revoked node sent 245 KB in 30 s, mostly by redialing. Refusals now back off to 30 s, silence only to 2 s.
- Full-size packets cannot cross a tunnel with the don't-fragment bit that quic-go sets, so on Linux it is cleared.
  quic-go's own fallback from segmentation offload has a data race, so the socket wrapper splits the batch.

200 nodes that authenticate to one node at the same instant finish in 0.8-0.9 s of virtual time, with at most 99
connections open. `Authenticate` also delays each handshake by up to 5 ms per known peer.

## Not done

There is no relay through a third node when two live nodes cannot reach each other.
