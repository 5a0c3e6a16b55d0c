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

## Changes

Each pair is the change and its parent with the same seed, one after the other on one 8-core VM, in varying order. The
figures include the packets of clients, about 76 per node. CPU time varied by 4% between runs of one build.

| Change | Scenario | Packets per node and second, parent → change | CPU, ms/s |
| --- | --- | --- | --- |
| Relays are pinged only if the direct link has not answered | Steady | 870 → 861, 879 → 855, 902 → 874, 895 → 855 | 90 → 86, 85 → 86, 86 → 85, 74 → 74 |
| No packet for the ack of a small reply | Steady | 861 → 836, 855 → 831, 874 → 850, 855 → 845 | 86 → 83, 86 → 82, 85 → 78, 74 → 74 |
| The same | `field_small`, 45 s | 916 → 891, 923 → 900 | 89 → 88, 90 → 89 |
| Both, and unacknowledged disk marks | Small | 305 → 289, 312 → 278 | 46 → 47, 55 → 54 |

Together the first two save about 46 packets, or 5%. **The aim is missed.** Amplification on *small* stays at 15 to 16, because
packets that carry no payload outnumber the others 15 to 1.

**Relay checks.** A subscriber seldom answers deliveries, so a working link looked silent every few seconds, and each check
pinged through three random nodes. Among 60 nodes those mostly have sessions already. Among 600, we expect up to six handshakes
per check, whose sessions then stay in memory; that is a likely part of the growth with the cluster, but was not measured. A real
cut is now relayed three response times later.

**Deferred acks.** A follower's reply shares its packet with the ack of the write. If it is lost, the owner probes anyway, and
the answer to the probe repeats the reply. So the reply's own ack can wait up to 1 s for the next write. Where a reference
follows the reply at once, the reference is the last message, and its ack is deferred instead.

- We expected 50 fewer packets. Ack-only packets fell from 105 to 92, in a build that also had more urgent messages for claims.
  Which acks remain was not traced.
- On *steady*, failover p50 was 542, 584, 558 and 545 ms before, and 560, 558, 582 and 632 after. Those runs have three node
  losses each, and the differences lie in the suspicion and in consensus, whose acks are not deferred. On `field_small`, with
  6 and 11 losses, p50 / p99 went from 575 / 1,116 to 573 / 832, and from 608 / 866 to 576 / 948.
- A third pair on `field_small` saturated its host (89%), and says nothing.

## Failed, or rejected

| Option | Result |
| --- | --- |
| No reply to the disk marks of a node that keeps writing (`2edd426`) | 5 packets fewer. It broke `TestTwoRolledBackVoters` and a test of `replog`, and `bb11669` reverted it. The cause was not traced. |
| A reply only to a repeated mark | A node that writes now and then pays 15 datagrams instead of 10. Not committed. |
| Any packet as a heartbeat, with busy peers as observers | Rejected on paper. Among 600 nodes a pair shares about one task, with 5 to 10 trains a second at random times. At most a quarter of the 25 ms slots would have one, which saves 10 packets and makes the gaps irregular. |
| Observers that fsync marks with their next commit | Rejected on paper. It saves up to 4 fsyncs a second on an idle node, but loses more marks in a power cut of the whole cluster, when they are needed. |
| Slower keepalives on a producer's backup stream | Not built. About 10 packets, counting the client's acks. |

## Flash writes

A steady node passed 101 MB to write calls in its first 60 s, and an idle one 18 MB in 40 s, of which 16 prewrite the first
segments. Nothing was changed. A run must outlast the growth of the log to show the steady rate.
