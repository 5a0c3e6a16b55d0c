# Packet size on paths with a small MTU

## Problem

Packets were sized for an MTU of 1,500, and the kernel fragmented them below that. On a tunnel, about 60% of the datagrams were
fragmented. Behind a layer-2 hop of 1,468 bytes, which neither fragments nor sends ICMP, the first handshake packet vanished and
the node never joined. The only test used a socket that knew its MTU.

## Options

`field_small` for 15 s at an MTU of 1,500, one run each, on a busy host. One run cannot separate the first two rows.

| Option | Packets | Of 300 bytes or more | Amplification |
| --- | --- | --- | --- |
| Fixed 1,500, as before | 868,660 | 412,235 | 4.00 |
| **Start at 1,280, and probe each path** | 880,924 (+1.4%) | 414,098 (+0.5%) | 4.00 |
| Fixed 1,280 | 988,375 (+13.8%) | 514,366 (+24.8%) | 4.08 |

A 4 KiB message needs four packets at 1,280 instead of three. The last row is commit `249d3f8` with `TakeProbe` returning 0 and
`DisablePathMTUDiscovery` set.

- A probe is a padded heartbeat for a service without a handler, so protocol version 1 acknowledges it too. Only a path that has
  filled a packet is probed, and 1,500 is tried first: an ordinary path costs one probe.
- A mesh changes its routes, so the MTU can decrease. A count of lost packets would take every fade for that. `LossRounds` counts
  round trips instead: three between nodes, where a mistake costs one probe.
- Recovery probes use 1,280. Otherwise the packet that requests the ack could be the one that is too large.
- quic-go searches upward, one probe in five round trips, but never reduces its size. After ten rounds of loss we close the
  connection, which took 4.6-5.5 s on an otherwise idle 40 ms link, and the client dials again.

`TestHeartbeatsAndSmallMessagesPassSaturatedLinks` failed once after this change, with 13.8 Mbit/s for one degraded flow. We suspected
needless fallbacks at 5% loss. That was wrong: over 600 random radio seeds, 2 runs were below 14 Mbit/s before and 1 after, with the same
minimum (13.8) and median (17.8).

## Send errors

After a `blackhole` route, a client sent over 100,000 packets a second without end. quic-go takes EINVAL for a failure of segmentation
offload, and resends the buffer in pieces of the segment size. For a write without segmentation that size is 0, so the loop never advances.
Any other error closed the connection. The socket now reports only the failure of a write that did request segmentation.
