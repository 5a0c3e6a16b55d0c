# How a client leaves a failed node

## Problem

A lost node is silent, and a stopped one answers later. Clients use a task's owner or standby as their gateway, so some losses
take the client's node too, and the client's reaction adds to the failover that a user sees. Also, `NO_QUORUM` must mean
that a submission never takes effect.

## Calls

| Option | Assessment |
| --- | --- |
| Hedge the request itself | Rejected on paper. Confirming that there is no quorum takes seconds, so every such submission would be hedged to a silent node, and end as `OUTCOME_UNKNOWN`. A slow status request would repeat its query of all owners. |
| One timeout per request | Rejected on paper. It must exceed the slowest request, and a forced recovery takes over 5 s. |
| Hedge a cheap probe, send the request to the node that answered, and keep probing it | Chosen. It costs one round trip per call. |

A delayed attempt on a stopped node can execute much later, so deletions carry the pipeline's id and updates its revision.

## Streams

A node sends an empty response after 250 ms without another one. The timeout is 600 ms plus twice the least of the last
three response times: a keepalive interval, a 300 ms fade and a retransmission. Every received byte counts, because a
16 MiB message takes 7 s at 20 Mbit/s. Consumers grant explicit credit, so a stalled application keeps reading keepalives.
To follow a route, the client opens the new stream before it closes the old one.

Measured in virtual time, on the real HTTP/3 stack with fake nodes, at 40 ms round trip and without loss, with a message
every 10 ms (`go test -v -run Streams ./client`):

| Event | Longest time between results |
| --- | --- |
| The route changes | 15 ms |
| A 300 ms fade | 357 ms; no message is sent twice |
| The node of both clients vanishes | 756 ms |

The last figure is above the 700 ms target for the median failover. Shorter keepalives would reduce it and cost packets
on each of 2,000 streams; that was not measured.

## Moving a consumer

After a failover, the consumer must move from the new owner to the next standby. The client closed its old stream at the first response
of the new one, which is only a route. Results follow when that node has located the owner, committed the cursor and subscribed, up to
390 ms later. The 15 ms above came from fake nodes that subscribe at once.

The first fix kept the consumer on the owner for 4 s. If the owner failed in that time, the client needed its silence timeout. We take
that for the cause of the one or two samples per `field_peak` whose delivery came 0.5 to 1.1 s after the commit, without having traced one.

The client now moves at once, and reads the old stream for one more silence timeout. With a subscription that takes 400 ms, the longest
pause fell from 403 ms to under 40. The old stream sends no acknowledgement, which could trim the results at which the new one starts.
Rejected on paper: switching at the first result. The old stream's acknowledgements would then have to wait for a result that a caller
without credit never gets.

## Which node a producer uses

Producers first used the standby, which then already held the unacknowledged messages at a failover. It forwarded each
payload to the owner, and `radio_amplification` on `field_peak` was about 4.1.

A producer now sends to the owner, and keeps an idle backup stream to the standby. When the standby suspects the owner, it
pushes a route that prefers itself, and the producer sends on both streams until the suspicion ends or the owner's stream
times out. Suspicion comes about 160 ms before the verdict, which leaves time for a retransmission. Its cost is a second
copy of the messages of a long fade. Consumers' routes are still polled: a push would move them to the next standby just
when the first result of a failover is due.

One pair of simultaneous runs: `smoke` with 14 nodes for 30 s, in which six hosts of `ingest` are disconnected. The host
was at 91% CPU, so the runs show only that failover is not slower.

| Producer's node | `radio_amplification` | `delivery` bytes | `failover_ms` p50, max (samples) | `latency_ms` p50 |
| --- | --- | --- | --- | --- |
| Standby | 4.27 | 13.4 MB | 708, 1,634 (10) | 658 |
| Owner | 4.02 | 5.7 MB | 679, 979 (12) | 612 |

## Wrong guesses

- I assumed that a useless node is a silent one. A revoked or partitioned node keeps answering, and stays a member in
  its own view. Nodes now say when they have lost the quorum, and clients try others, with a backoff, because without any
  quorum all clients search at once.
- The first search probed only the addresses known when it began, so it settled for a joining node that had just named
  better ones. A test found that.
- `node drain` first waited for the member's record to disappear, and never returned: a drained node stays a member until
  it stops. It now waits until the node has no vote and no replica, and no task is under-replicated.
- Deleting an anonymous producer's position when it finishes looked harmless. A stopped gateway can deliver its first
  message again afterwards. Tasks therefore keep the positions of the last 1,024 finished producers.

## Repeated producers

A task stores only a producer's last sequence number and running hash, so a repetition can be verified only at that
point. The client holds back the acknowledgements of repeated messages until then. A shorter repetition is
`PRODUCER_MISMATCH`, even if it is a true prefix: accepting it could drop new messages silently. `Close` reads the
positions again, because messages of an interrupted run may commit after the next run has started.

## When the fallback node fails too

In `double_loss`, three consumers got their first result 1.3 to 1.6 s after its commit. Their node and its fallback had failed together, so each
waited for two silence timeouts and then searched. Producers of tasks that lost owner and standby were 0.4 s late for the same reason.

A route now names a spare node: the second standby, or a downstream owner. A client opens a stream to it after a silence that only a fade or
a failure explains, and moves if that stream answers first. In virtual time, the longest pause for two lost nodes is 455 ms, against 755 ms for one before.
No consumer of the next run was late. Its producers still committed 190 to 270 ms after the restore, because the response time in their delay
includes a handshake. They have two open streams, so they now wait only for one keepalive of both.

A fade can cost a consumer one handshake, at most every 3 s. Rejected on paper: a permanent backup stream for consumers, which costs eight
packets a second each, and goes to the wrong node in this case.
