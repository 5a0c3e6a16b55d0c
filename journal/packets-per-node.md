# Packets per node

## Problem

A node of `field_peak` sends about 735 packets a second, and the aim is 500. On a shared channel a small packet costs over
half the airtime of a full one, and each one wakes both ends.

## Census

A temporary patch counted the packets of the nodes by content. *Steady* is `field_small` for 45 s with the churn per node of
`field_peak`. *Small* has no churn, messages of 300 B and a fifth of the rate. *Idle* has one pipeline with one message a second.
All three have 60 nodes, of which 15 vote, and the testbed submits a pipeline each second, so they overstate the control plane.

| Packets per node and second, without those of clients | Steady | Small | Idle | Roofline for steady |
| --- | --- | --- | --- | --- |
| Payload to nodes and clients | 356 | 16 | 1 | 356 |
| Replies to writes, notices, and other small log messages | 76 | 21 | 1 | 60 |
| References, progress and cursors | 31 | 13 | 0 | 26 |
| Only an ack, or a probe | 108 | 50 | 26 | 26 |
| Heartbeats and the detector's probes | 49 | 48 | 51 | 40 |
| API: QUIC acks, keepalives, acknowledgements | 48 | 27 | 0 | 16 |
| Consensus, dissemination and polls | 61 | 58 | 54 | 0 |
| Relay checks, without their acks and handshakes | 15 | 7 | 3 | 0 |
| Disk marks; degradation | 10; 9 | 10; 7 | 6; 7 | 5; 0 |
| All, with the rare kinds | 772 | 260 | 153 | 529 |

The roofline has three packets per copy of 4 KiB, one reply per write, one reference and one ack per delivery, and no control
plane. **So 500 is below what this protocol can reach at this load.** It would need batching, and a task has 5 messages a second.
