# Failover time

## Roofline

On the field radio, a hop takes 20 ms plus up to 10 ms of jitter, and an fsync 10 ms plus the wait for the one before it.

| Step | Least | Why |
| --- | --- | --- |
| Verdict | 385 ms | Outwait a 300 ms fade, a heartbeat interval, and two hops |
| Consensus | 65 ms | The 12th of 15 replies, and one fsync |
| Notice to the new owner | 25 ms | One hop |
| Manifest with the first append | 65 ms | The slower of two followers, and one fsync |
| Delivery | 25 ms | One hop |
| Sum | 565 ms | |

A fade on the path adds up to 300 ms. About six nodes are on it for half a second, so some 5% of failovers meet one, and the
p99 cannot be below about 800 ms.

## What was tried

| Change | Effect |
| --- | --- |
| Fence and copy the tail in one round, subscribe at the assignment, prefetch at the suspicion | In the baseline; see [Taking over a task](task-takeover.md) |
| **Fence while the assignment is in consensus** (`843791c`) | `field_small`, concurrent runs: the fence phase fell from 84 to 1 ms and the manifest from 108 to 67, but p50 only from 856 to 813, because replay and the first input were no longer hidden |
| **Sessions instead of connections** ([Sealed packets](transport-sealed-packets.md)) | `field_small` p50 685 with the row above, at a checkpoint factor of 2 and on a less loaded host |
| **Publish to the owner** ([Client failover](client-failover.md)) | p50 708 to 679 on 14 nodes |
| Keep consumers on the new owner for 4 s; [replaced](client-failover.md#moving-a-consumer) | The assignment also named a new standby, and clients moved there at once. Commit to receipt took up to 390 ms. Not measured alone |
| **Start repair and checkpoints 11 round trips after a failure** | Upstream owners repaired to the new owner while it needed its downlink. Not measured alone |
| Commit a small state instead of the published input (`3bd4da2`) | **Reverted** in `6ee2bb6`. It saved bytes and lost nothing, but the testbed rightly reported P1: the acknowledged message itself was on no disk |

## Early fencing

Fencing for epoch e+1 is safe for any node, because a fence only stops earlier epochs. So the voter that proposes a failover tells
the standbys at the same time, and their first round overlaps consensus. At the suspicion it already tells them who the next
standby will be, which hides that handshake.

The price is liveness: if the proposal never commits, the old owner is fenced and not replaced. It asks for a new epoch after
2 s, which needs a quorum.

Rejected on paper: writing the manifest in the fence round too, on condition that the witness has no newer one. A later owner
that finds both that manifest and a newer one of the old epoch cannot tell which was durable, without a larger quorum.

## The first runs at 600 nodes

| Run | Hosts | Failover p50 / p99, ms | Verdict to assignment, p50 | False failovers |
| --- | --- | --- | --- | --- |
| 80 s; invalid, with the reverted change above | 12, up to 81% busy, peaks of 94% | 783 / 1,526 | 124 ms | 23 |
| 100 s, after the changes of [Radio load](radio-load.md) | 19, mostly 50-70% busy | 686 / 1,018 | 90 ms | 3 |

The false failovers of the first came in bursts. We take them for stalls of the hosts, and did not prove that.

## Every full run

All complete runs of `field_peak` on 19 workers since the first that met the target. None broke a promise. One more was
abandoned with the tighter balancing of [Radio load](radio-load.md), and one when a worker's VM was lost.

| Commit | Seed | Failover p50 / p99, ms | Catch-up p99, ms | False failovers | RSS, MiB | Cores |
| --- | --- | --- | --- | --- | --- | --- |
| `6154a6e` | 3 | 664 / 910 | 2,972 | 1 | 60 | 53 |
| `3ba5e16` | 3 | 674 / 918 | 2,976 | 3 | 61 | 56 |
| `3ba5e16` | 31 | 678 / 942 | 3,548 | 2 | 60 | 56 |
| `d65de02` | 3 | 678 / 916 | 3,259 | 7 | 59 | 57 |
| `d65de02` | 32 | 671 / 934 | 3,318 | 3 | 67 | 57 |
| `d65de02` | 33 | 688 / 1,107 | 4,970 | 5 | 59 | 55 |
| `c7e6aba`, with extra logging | 33 | 686 / 978 | 3,540 | 4 | 59 | 54 |
| `3890b7c` | 33 | 736 / 1,054 | 3,169 | 0 | 60 | 52 |
| `55b284b` | 3 | 666 / 993 | 3,194 | 2 | 61 | 53 |
| `55b284b` | 33 | 705 / 1,050 | 2,743 | 4 | 59 | 54 |
| `55b284b` | 34 | 674 / 1,026 | 4,538 | 32 | 62 | 53 |
| `55b284b` | 32 | 744 / 1,163 | 3,267 | 0 | 60 | 53 |
| `97df94c`, with a trace of fades | 32 | 661 / 899 | 2,934 | 0 | 59 | 53 |
| `279e66f` | 3 | 666 / 883 | 2,976 | 1 | 61 | 55 |
| `279e66f` | 33 | 669 / 907 | 2,886 | 0 | 59 | 55 |
| `279e66f` | 34 | 662 / 876 | 3,070 | 0 | 59 | 55 |

Until `d65de02`, all tuning used seed 3, and it has the best figures.

## Late verdicts

Three of five runs at `3890b7c` and `55b284b` had a median verdict of 420 to 448 ms instead of 390, and a p99 of 641 to 804.

We guessed twice. First we blamed stalls at the start, and made the detector forget them after 40 further silences. That did not
end it. Then we noticed three voters that always took 350 to 500 ms from suspicion to verdict, and decided only 4 to 8 cases each.
We took them for new voters.

They had voted for minutes. They decided little because others were faster, and they logged 20 to 40 suspicions where others logged
over 300. Their timeout [could not fall](failure-detection.md#a-timeout-that-could-not-fall). Counting the log lines of each voter
would have shown that in the first run.

## The tail: recovery from a fade

With verdicts on time, the p99 is a failover that meets a fade: 660 ms, up to 300 ms of fade, and the recovery. We listed each slow
sample with the fades of its nodes. One commit came 119 ms after the end of a follower's fade, and one manifest round took 155 ms
instead of 85 after the new owner's own. The transport's fade test had shown 65 ms, but with one small message on an idle link.

`measureFadesUnderLoad` fades a node for 280 ms while it exchanges 6 Mbit/s with 22 peers. Medians of 40 urgent messages of 12 KiB in
each direction, in virtual time; each row adds to the one above.

| Change, ms | Sent during the fade, from its end: out / in | Sent 80 ms after it: out / in | Data p99 |
| --- | --- | --- | --- |
| None | 240 / 128 | 216 / 116 | 440 |
| An urgent lane of up to 32 KiB ignores the congestion windows | 135 / 142 | 44 / 116 | 438 |
| Probes repeat that lane, for eight round trips | 56 / 24 | 51 / 120 | 443 |
| **Each peer spreads its backlog over a third of the silence** | 52 / 24 | 53 / 60 | 399 |
| Over half instead; rejected, because a failover's first input is the last of a backlog | 58 / 18 | 52 / 41 | 401 |
| Retransmissions wait for the uplink's pacer instead; rejected | 55 / 22 | 49 / 119 | 465 |

All peers resume together, and filled the faded node's radio queue, which has no priorities. The price of spreading is paid on an idle
link: the last of two to four waiting messages arrives 118-148 ms after the fade instead of 60. The copies raise the traffic to four dead
peers from 4.5 to 6.2 Mbit/s in the first second.

Rejected on paper: a node that hears anybody again retransmits to everybody. That would save 55 ms, but the burst would queue ahead of the
heartbeats and probe replies that prevent its own verdict.

Whole nodes: 45 of them, with a fade per node every 10 s and a loss every 3 s; about 500 failovers a run, on separate machines at the
same time. The second row also has the [overlapping streams](client-failover.md#moving-a-consumer).

| Seeds 10 to 14 | Failover p99, ms | Pooled p50 / p99 | Latency p99, ms |
| --- | --- | --- | --- |
| `a44febc` | 1,281, 1,331, 1,105, 1,148, 1,688 | 681 / 1,244 | 1,381, 1,377, 1,309, 1,402, 1,341 |
| `97df94c` | 1,090, 1,128, 1,097, 1,054, 1,321 | 680 / 1,124 | 1,298, 1,400, 1,281, 1,339, 1,324 |

`degraded_radio` gained too, but not enough. Seeds 505 and 506 had a p99 of 4.8 and 4.1 s at `98a20f2`, and 507 to 509 had 5.3, 5.8 and 5.6 s at
`279e66f`. Before, five seeds ranged from 4.5 to 7.7 s. `field_small` (seeds 2 and 505, alternating) went from 3.6 and 2.1 s to 1.7 and 1.3 s.

At `279e66f`, seeds 505 and 506 had a failover p99 of 5.3 and 4.3 s, but their latency p99 rose from 8.8 and 10.3 s to 20 and 19 s. The cause was
[the producer's window](publish-throughput.md#the-producers-window-on-a-long-path). A first comparison without `c7eb67a` ran both variants at once on one
host, saturated it, and showed nothing: 61 and 51 s with the change, and 50 and 104 s without. The last of those runs missed its deadline.

An earlier pair of the 45-node runs, one after the other on a shared host, showed the opposite: 1,161 and 1,406 ms.

## What is left of catch-up

In the traced run of seed 32, the p95 of catch-up was 1.6 s, and ten of 1,245 samples exceeded 3 s. All ten belong to the 80 busiest of the 1,000
pipelines. Two had a second failure, and the other eight a further fade on one of their nodes, mostly just before a result that took 1.0 to 1.3 s.
The median latency is 600 ms, and a fade adds up to 300 and its recovery about 100. A quiet pipeline rarely has a message in that instant.

So the margin can only come from a lower usual latency. Not tried: followers that acknowledge to the consumer too, which would save
one hop of 30 ms per stage.

## Takeovers without a replica

A task whose standby failed just before its owner took 1.5 to 24 s. We had counted 256 KiB of checkpoint, or 110 ms. A last stage
also needs up to 768 KiB of steps and as much of inputs, so the bound is up to 0.75 s of an idle downlink.

A log of every node's transport queues showed that the new owner's downlink was not idle. A failure creates about 16 new standbys,
and placement gave most to the emptiest node. Fifteen senders then shared its link equally, for repairs and input caches. A read
that took longer than 250 ms was also repeated to every replica, to dead ones that answered on their return, and by the repair.

The test scenario is `field_small` with 15 masts and no churn. Every 12 s, two masts fail for 4 s, 0 to 1.5 s apart, and every 24 s
two tractors. Each row adds to the one before. Runs are single, on hosts that were 63-82% busy, so only the totals are beyond doubt.

| Change | Seconds beyond 1 s, summed over the failovers of seeds 1, 2, 3 | Total | Failover p99, s |
| --- | --- | --- | --- |
| None | 60, 108, 85 | 254 | 9.5, 13.0, 8.3 |
| Standbys fill input caches one at a time, and not during a takeover (`efb42a3`) | 26, 43, 72 | 142 | 3.7, 6.3, 8.1 |
| A flag in acks throttles repairs to a node during its takeovers (`efb42a3`) | 12, 39, 73 | 125 | 2.5, 4.8, 10.2 |
| Parallel fetch without duplicates, and inputs at the same time (`0037fe2`) | 30, 57, 27 | 114 | 4.2, 10.1, 3.8 |
| Each new standby role makes a node costlier for the next (`68750ce`) | 20, 18, 47 | 84 | 2.8, 2.5, 4.4 |
| All changes below; with `--reduce-wakeups`, so the hosts were 47-59% busy | 10, 14, 11 | 36 | 2.1, 2.3, 2.1 |

Voters now also hear of suspicions, and skip a standby whose verdict is imminent (`8e9a598`). When five of 60 nodes fail together, ten
times, the tasks with a second assignment fell from 21 and 25 to 2 and 4. In a third pair they rose from 13 to 16: that host reached
99%, and had four false failovers. The cost of a flapping node fell from 2,400 to 320 KiB/s, which was not measured alone.

## Repairs caused the slow catch-up

The repair window took its baseline from its own first writes, which already queued behind other repairs, and its minimum grew
with the measured round trip. Round trips stayed at 150-200 ms during repairs. The baseline now includes earlier appends (`4ce5b31`).

| `field_small`, seeds 301 to 305 | Failover p99, s | Catch-up p99, s | Repair p99, s |
| --- | --- | --- | --- |
| Before both sections | 0.9, 1.5, 18.0, 1.0, 4.5 | 9.9, 5.0, 35.3, 4.7, 15.5 | 16.1, 4.9, 20.4, 5.1, 15.0 |
| With the previous section | 1.1, 1.0, 2.7, 1.1, 1.0 | 5.7, 4.0, 16.6, 4.6, 4.5 | 8.3, 4.2, 10.2, 5.3, 8.1 |
| **And the new baseline**, with two fixes of congestion control | 1.5, 1.2, 1.3, 1.1, 1.5 | 4.8, 3.2, 6.8, 3.5, 5.3 | 6.9, 4.9, 10.8, 5.7, 9.4 |
| And half the minimum window; rejected for its repair time | 1.5, 0.9, none, 0.9, 1.5 | 3.0, 3.8, none, 3.2, 5.3 | 9.1, 7.8, none, 6.0, 10.5 |

Repeated runs with `--reduce-wakeups` had a failover p99 of 0.9 to 2.2 s. One of `degraded_radio` had five false failovers within 20 ms,
which we take for a stalled core.

The failover p99 of `degraded_radio` with those seeds is 4.8, 5.2, 8.7, 5.4 and 6.0 s. Of the 1,047 catch-up samples of the last
`field_peak`, 26 exceed 3 s. Most coincide with a queue on a busy node, a move or a second failure. Seven show none of these: a sample
ends only after 2 s without a result later than 1 s, and we suspect fades, which make results that late at any time.

Also rejected: sending the first entries after a takeover in separate urgent writes of 4 KiB. The p90 of `degraded_radio` fell by
90 to 230 ms, but the median of `field_small` changed by -7, +5, +25 and +6 ms, and that has no margin.

Not tried: a third replica that is eligible to own a last stage, fetching steps without their outputs, and hedging a consumer's
attempt at a fallback node that has failed too.

## After a power cut

Delivery resumed after 13.7 and 25.7 s in `quorum_loss` (seeds 311 and 312), because the downlinks of masts carried data that was
already on their disks or on another's:

- An owner served subscriptions before its followers had reported what they held, so it sent all replay inputs as payloads.
- A restarted owner kept its task but got another standby, so its log needed a repair.

With both fixed, seeds 311 to 316 resume after 9.7, 10.1, 11.2, 11.3, 12.2 and 15.1 s. Earlier runs of seeds 311 to 314, which also
had the rejected urgent writes, took 9.9, 9.7, 8.2 and 16.6 s.

Two of those four reported P1 for one message each. The testbed's file system reported a write only after the real
fsync, although the write already survived a power cut during it. Until now, the copy to another standby would have hidden that.
A power cut or crash now reports those writes, and the six later runs had no violation. We found this by reading the code, and did not
trace the two messages.

Later runs took up to 37 s, and we blamed the weighting of backlogs. The host's CPU matters more. Half the cluster with half the load
resumes after 6.9 s on 8 cores, and after 34 and 37 s on 3. There, followers answer late, spares replace them, and each replacement
costs a repair on a mast's full downlink. Waiting 1 s before adding a spare after a restart gave 33 and 42 s, on a host with other load,
and was dropped.

## A second follower that can take over

Choosing a last stage's second follower among eligible nodes, by rendezvous hashing, gave `double_loss` (120 s, one run) a p99 of
2,158 ms, and 1,978 ms when that follower also replaced a failed standby. `53e6b59` has 2.0 s. Repairs rose by 16%, probably
because the hashed node changes with the membership, and it displaced usable followers. It was not kept. Only the recorded standby
has prepared sessions and inputs, so a second standby in the control state is the next option.
