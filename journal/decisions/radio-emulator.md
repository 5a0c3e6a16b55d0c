# Emulating the radio inside each process

## Problem

A relay process that emulates the network cost 5.7-6.5 of 32 cores at 600 nodes. A wrapper around each socket needs no
relay, but a simple one has a timer for the uplink queue, one for the path and one for the downlink queue, and wakes the
receiver when the packet reaches its socket.

## Design (`internal/testing/testbed/radio`)

- The sender never waits. It writes the packet's uplink delay and its own link conditions in a 22-byte header, and the
  receiver holds the packet for the whole delay. The header has only durations, so machines need no common clock.
- On Linux a node's sockets are not registered with the Go runtime, so an arriving packet wakes no thread. The radio's one
  timer reads them with `recvmmsg`, at least once per path delay, and takes arrival times from the kernel.
- Deliveries within 1 ms of a wakeup share it.
- Up to six packets of one write share a datagram. Each is still lost, delayed and queued by itself, but it may wait for
  the wakeup of the last one, as with receive offload.
- Client radios use a blocked goroutine instead, because thousands of them in one process should not poll.

A packet costs one `sendto`, and a share of one wakeup and one `recvmmsg`. In the profile of `BenchmarkFieldLoad`, the
receiving side with its system calls has 7% of the samples, and the sending side 1% beyond `sendto`. The simple wrapper
was not built, so the gain over it is not measured.

With `MemoryNetwork` under it, the real transport runs in the virtual time of `testing/synctest`: 13 s of 15 saturating
flows take under 1 s. Those tests use one thread, because with several the race detector itself crashed.

## Limits

- Packets in a node's uplink queue (at most 100 ms) are still delivered after it is disconnected. That delays the
  detection of a loss, so it cannot shorten a measured failover.
- Loss is independent, and radios share no medium.
