# One time scale, and learning the length of fades

## Problem

Every interval assumed fades of 300 ms. On `narrowband`, with fades of up to 2 s, an idle node sent 72 packets a second, 44 of them for the detector.
Each voter learned from the silences that it saw itself, ignored those above twice its timeout, and forgot everything at a restart.

## Decision

- `timescale` derives all intervals from the failure timeout T. `platform.Budget` paces all optional work, and refuses it while the node is behind.
- The first decider of a silence sends its duration to three voters. The first of those estimates T, and stores it in the control state.
- Heartbeats carry their interval, which changes by at most 5% each time, so no node has to agree with another about T. A node whose own T rises for lack of
  CPU time also sends fewer. Polls and echoes follow the stored T instead, because both ends must expect the same.
- A suspicion is announced a third of T before the verdict, or one baseline timeout if that is more, instead of after half the baseline. Few fades then cost a claim.
- The waits that decide about absent nodes last three times T, if that exceeds 7 s.

## Fade or outage?

Nothing distinguishes one silence of 2 s from an outage, so the estimate uses their distribution. It starts with six samples at the present T.

| Rule | Result on 30 to 60 simulated nodes |
| --- | --- |
| Ignore silences above twice T or four baselines (before) | Cannot learn fades of 3 s below a round trip of about 170 ms. Arithmetic. |
| Ignore those above 2.5 times the upper quartile | 5 to 9 false verdicts while learning. But outages of 2.4 s that were a third of all silences raised the field radio's detection p99 from 0.45 to 2.9 s. |
| Ignore those above three times the median | 6 to 16 while learning. The field radio keeps 0.45 s. |
| **The same, with twice the margin for few samples** | 4 to 14 in the first minute, of about 36 fades. Then 0 to 6 in 140 to 220 fades; one fade in 25 overlaps another. |

T settles at 2.2 to 2.3 s for fades of up to 2 s, and at 3.2 to 3.5 s for 3 s. On real processes, `narrowband` reached 2 s within 3 and 19 s of the first estimate in two runs, and
the 30 idle nodes below within 30 s.

**A long T hides the fades that would lower it.** Observers report after two lost heartbeats, which is half of T. So T halves when no sample, or none above two thirds
of T, has come for ten of their mean gaps and 30 s. Watching only the long ones took 170 s to return from 2 s; watching all of them never lowered T for fades of 0.9 s.
A successor of the estimating voter lowered T from 2.2 to 1.9 s on ten samples, and to 1.8 s on eight, so lowering needs 12, and stays 15% above the longest
until there are 20. Without any lowering before 20 samples, the margin for few samples kept T at 2.4 to 2.7 s for whole runs, and the failover p50 at 3.6 to 3.9 s.
Over 24 simulated seeds, removing that margin changed the 90th percentile of T from 2.57 to 2.47 s, and for fades of 3 s from 3.78 to 3.52 s, with 1% of false verdicts either way.

Wrong at first: a decider stopped measuring when the node had joined again. That often precedes the reply to a slow probe, so the longest fades gave no sample, and learning took up to 150 s.

## What each change gains

`narrowband` on real processes, seed 14, two cores, one run each, at `72a2ce17`. Each row removes one change and keeps those of the transport, the logs and the clients.
`bbb3013` does not finish this scenario ([before](scarcity-time-breakdown.md)). The p99 figures vary by a factor of two between runs, with the nodes that the faults hit.

| Without | Packets per node and second | Amplification | False failovers | Moves for degradation | Failover p50 / p99, s | Latency p50 / p99, s |
| --- | --- | --- | --- | --- | --- | --- |
| Nothing | 122 | 19.7 | 0 | 4 | 3.4 / 6.7 | 1.3 / 6.7 |
| The pooled, stored T (each voter learns alone) | 152 | 23.8 | 2 | 0 | 3.4 / 9.8 | 1.4 / 9.9 |
| Slower heartbeats | 163 | 23.3 | 0 | 4 | 3.5 / 7.9 | 1.4 / 6.9 |
| Slower polls, fewer dials, and no repetition of held requests | 136 | 21.1 | 0 | 0 | 3.3 / 4.8 | 1.3 / 5.0 |
| Slower echoes, and lags relative to T | 140 | 21.9 | 0 | 8 | 3.3 / 6.3 | 1.4 / 17.2 |

A busy node's disk marks no longer get replies, which by count saves up to 5 packets a second; all rows have that.

**Idle.** The simulator counts 12.4 messages per node and second at T = 2.3 s. Thirty real nodes with one nearly idle pipeline sent 13 to 26 packets a second, 20 on average,
in the 11 s between learning T and the testbed's first submissions.

## What it costs

| Time to the verdict, p50 / p99, ms (`TestFieldRadio…`, `TestDegradedRadio…`) | Before | After |
| --- | --- | --- |
| 40 ms round trip, fades of up to 300 ms | 391 / 413 | 381 / 450 |
| 150 ms, 5% loss, up to 600 ms | 1,012 / 1,065 | 1,039 / 1,371 |

The p99 rises where a lost report makes the decider [ask other nodes](route-failures.md). Probes at T/32 instead of T/64 raised the false verdicts on the second radio to 4 in 730 fades in one
run, so near the verdict they stayed at T/64. Fewer early probes evicted a node at 40% loss; a decider that loses heartbeats now sends them all, and waits for more.
`smoke` on real processes, seeds 2 to 4, had a failover p50 of 640, 726 and 597 ms before, and 622, 641 and 652 ms after.

## Open

- Short disconnections of many different nodes are fades by definition. A test that does only that, a few seconds apart, raises T.
- The limit of a silence that teaches, 3.5 s, and the three seconds allowed for new routes are constants.
- A fade of 273 ms on a link with a full queue of 100 ms still causes a verdict. The subject could announce its queue in its heartbeats, at the cost of later verdicts on busy nodes.
