# The control plane on scarce CPUs and stalling disks

## Problem

Delay started work. Reports repeated every 50 ms, late voters aborted each other's commands, a node that missed polls dialed four addresses twice a second,
and an fsync stall of one second moved every task of its node.

## The loops, and what ends them

| Loop | Change | Test |
| --- | --- | --- |
| Reports, probes and verdicts repeat while consensus is slow | They back off with the silence. With a third of 60 nodes silent, 135 messages per node and second instead of 235. | `TestReportsBackOffWhileNoVerdictCommits` |
| A late heartbeat causes claims | A voter that is behind prepares no failover. | `TestOverloadedVotersPrepareNoFailoverButPerformOne` |
| Requests repeat above a transport that holds them | `platform.IsRepetitionRedundant`. | `TestVoterInAFadeLeavesRetransmissionToItsTransport` |
| Voters recover the commands of a slow one | Only a blocked command of their own justifies that before T. | `TestCommandOfAFadingCoordinator…` |
| Lost polls cause dials | Addresses are polled after 2 s without a parent, and then every 2 s, both scaled with T. | `TestIsolatedNodeDialsFewAddresses…` |
| Lag degrades nodes, whose moves cause lag | A lag must last two follower timeouts. Peers and voters that are behind defer it. | `TestOverloadedFleetDegradesNoNode…` |

These were not measured one by one on `scarce_cpu`: its limit is a multiple of each node's CPU time in warmup, which the host's other load changes by more than any of them.

## Disk stalls

`disk_stalls` makes the fsyncs of one of 24 nodes take 800 ms for a second, each second. A call that queues behind another waits 1.6 s, and a node that is drawn twice lags for 3 s.

| A disk is degraded after | Moves, simulator | Latency p99, s | Remark |
| --- | --- | --- | --- |
| 0.9 s of lag (about as before) | 283, 296 | 24, 23 | |
| 3 s of lag | 23 | 2.9 | A zone of hung disks exceeded the 5 s of its test. |
| That, or a wait of 2 s | 1, 29 | 3.3, 3.4 | A hung owner's delivery took 2.51 s, against a limit of 2.5. |
| **4 s of lag, or 1.5 s in one fsync** | 1, 16, 5 | 3.3, 3.1, 2.9 | |
| That, and stalled followers replaced at the follower timeout | 1, 3, 5 | 3.0, 3.0, 2.9 | Not adopted: within the spread, and it copies more logs. |

What remains of the p99 is messages that meet two or three stalls on their way through four stages.

## A disk that was blamed for a backlog

In `gray_variant.sh all`, five of twelve masts were degraded during the final drain, for a slow disk. Their links had been full ever since the disks' faults, minutes earlier, so the episode
of lag never ended, and its sums still held those faults. No load excuses a slow disk. The sums now decay over 6 s, and the disk must account for half of the lag.

## Results on real processes

One run each on 12 shared cores. [Before](scarcity-time-breakdown.md), `scarce_cpu` had a failover p99 of 7.3 s and a `goodput_ratio` of 0.40, and `disk_stalls` a p99 of 16.4 s and 219 moves.

| Scenario, seed | Commit | Result | Target |
| --- | --- | --- | --- |
| `scarce_cpu`, 25 | `5a6a40cb` | Failover p99 2.9 s; `goodput_ratio` 0.95; latency p50 0.56 s; no false failover | 5 s; 0.6; 1 s |
| `scarce_cpu`, 26 | `f5ecec1d` | 2.2 s; 0.93; 0.57 s; no false failover | |
| `disk_stalls`, 1 | `5a6a40cb` | Latency p99 **3.3 s**; **23** moves, 13 of them the rebalancing of a new cluster | 3 s; 20 |
| `disk_stalls`, 2 | `f5ecec1d` | **3.5 s**; 15 moves, all for rebalancing | |
| `gray_failures`, 13 | `2a1b82d5` | Latency p99 1.1 s; maximum 4.2 s | 1.5 s; 6 s |
| `gray_variant.sh all`, 13 | Before the last section's fix | **15 s** before the deadline; 67 moves for degradation | 30 s |
| The same | `2a1b82d5` | 33 s; none | |

On `narrowband`, requiring four times as long a lag for a degradation made no clear difference in three seeds: latency p99s of 8.1, 6.5 and 5.5 s against 7.9, 7.9 and 6.2 s, where only
the first of the unchanged runs degraded a node.
