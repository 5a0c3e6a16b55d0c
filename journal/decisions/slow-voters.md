# Voters that sustained their own overload

## Problem

We ran `dropout` with all 600 nodes and 5,000 tasks on one 32-core machine, with `--reduce-wakeups` and a lower `input_rate`. The host
was 40-70% busy before the first dropout, and then saturated for minutes. The control plane sent 3 to 7 GiB instead of 0.8.

| `input_rate`, seed | `a5a7d9a`: violations; failover p99 | `201059b`: violations; failover p99 |
| --- | --- | --- |
| 500, 4 | 0; 46 s | 0; 27 s |
| 1,000, 5 | **36**; 73 s | 0; 36 s |
| 1,500, 6 | 0; 64 s | 0; 36 s |

So the [fix of the tree](control-dissemination.md#a-lag-that-sustained-itself) seems to help real processes, but another loop remained.
A local copy with 150 nodes on 8 cores was saturated from its start, never delivered again after the dropout, and produced no report.
Its profile, taken while pipelines were submitted, had a quarter of the event loop in control snapshots, which all nodes wrote
at the same entry. Their thresholds now differ. That change was not measured alone.

## Reproduction

The simulator had no CPU. `Host.MessageTime` now charges each sent and received message. During a dropout, each of 15 voters handles
thousands of reports, probes and notices a second. Every timeout followed the network's round-trip time, which omits the event loop's queue.
A voter that was 100 ms behind therefore recovered, and so aborted, the commands of live voters.

The runs below have 240 nodes and 400 tasks. Twenty nodes are cut off for 18 s. Times are upper bounds, in steps of 2 s, until all tasks run
again. "Never" means not before the nodes returned.

| Time per message | Before | All candidates | All but the queue delay |
| --- | --- | --- | --- |
| 0.25 ms | 2 s | | |
| 0.5 ms | never | 2 s | never |
| 1 ms | never | 8 s | never |
| 1.5 ms | | never | |

| At 1 ms, without this candidate; seeds 1, 2 | Seconds | Consensus traffic, MiB | Kept |
| --- | --- | --- | --- |
| None | 8, 18 | 4, 13 | |
| Each recovery doubles the timeout of the next inquiry | 8, never | 19, 23 | Yes |
| At most 64 probes per timeout | 16, never | 17, 17 | Yes |
| Resends of a request back off | 8, 16 | 31, 36 | Yes |
| No failover while a change of that node is pending (`fd96cc0`) | 8, 10 | 4, 1 | No gain |
| One refutation per half round trip | never, 10 | 20, 1 | No |
| No notice after another decider's verdict | 16, 10 | 7, 4 | No |

Two seeds near the limit are weak evidence for the small changes. The last two were never committed: with them, false verdicts rose from 1 to 4 in
about 750 fades, and a standby missed a verdict. Both failed existing tests.

Wrong guess: that duplicate failovers were the cause. In a first model, 25 failures produced 157 commands. They were a symptom of the short backoff.

## Decision

The control plane's timeouts follow `platform.EstimateResponseTime`, which adds the queue delay beyond 40 ms to the round-trip time.
`TestSlowVotersRecoverFromADropout` needs about 2 s, and without that term does not finish in 60.

The first version changed `RoundTripTime` itself. The [review](independent-check.md#fifth-and-sixth-checks) found that this postponed repairs by 13 s.

## What it does for real processes

One 32-core machine, alternating runs. The half-size `dropout` has 300 nodes and 500 pipelines at the full rate per pipeline. No run had a violation.

| Failover p99 of the zone / the random nodes | `201059b` | `e5205e8` |
| --- | --- | --- |
| Half size, seed 4, ms | 1,095 / 1,416 | 1,441 / 1,606 |
| Half size, seed 5, ms | 1,156 / 2,447 | 1,055 / 2,304 |
| 600 nodes, `input_rate` 1,000, seed 5, s | 7 / 16; earlier 15 / 37 | 36 / 31 |
| Consensus and control traffic of that run, MiB | 261 and 2,080; earlier 480 and 3,123 | 141 and 1,695 |

**There is no gain in failover time on a saturated host**, only in traffic, and the zone may be slower. The testbed's one process for all clients and measurements
starves there too, so these runs do not isolate the voters. The gain is shown only in the simulator, where each node has its own slow CPU.

## Ending the backoff after an outage

The backoff of resends also delayed a proposal by up to 5 s after a mere outage.

| Attempt | Result |
| --- | --- |
| Resend when the last receiver reconnects | Failed its test: the node contacts other voters first. |
| Restart the backoff when any voter reconnects | With a reconnect every 100 ms, a proposal was sent 100 times instead of 8. |
| **Skip one interval per proposal** | It executes within 1 s of the outage's end, and is sent at most once more. A second outage can still cost 5 s. |

Such frequent reconnects were real. Above the total queue limit, the transport reported one after each drop, up to 100 per peer in 10 s, and
each made the listeners resend. It had checked only the limit of each lane for room, and now checks the total too.

## Timeouts that outlasted an overload

An overload raises the reply timeout from 250 ms to as much as 8 s, and a timer kept the value with which it had started. In seed 8 of
`TestGraphChangesUnderRandomFaults`, a learner began such a tick 0.5 s before its queue was empty. It did not poll for 7.4 s, its parent dropped
the subscription, and its view stayed behind. A request through it executed in 77 ms, but timed out after 5 s.

The first fix covered only the control plane. Seed 41 of `TestSpoolUnderRandomFaults` then showed the same in the gateway, where a backoff multiplies
the timeout: the next poll for a lost publish was due after 75 s.

`Alarm.ResetTimeout` now recomputes a timeout every 250 ms while the node is overloaded, and only ever advances the deadline. Without an overload it adds no timer.
The uplink, the fetcher, the gateway's polls, subscriptions and their probes use it. A lower cap on timeouts was not tried, because slow voters need the long ones.
[HANG-60](../bugs/hang-60-voter-replaced-late.md) extended this to long round trips, and to the other timers of the control plane.
