# The tail of the failover time

Status: built. The changes remove single causes, and shorten the median of correlated losses by 25 to 45 ms. **No run has shown a lower p99 for single losses**, and the guard of `field_half` was not measured on a quiet host.

## Classes

3,058 simulated single losses on 60 nodes, one every 3 s, which is three times the churn of `field_half`. The shares are of all samples, for those above 700 ms.

| Class | Share | Change |
| --- | ---: | --- |
| The consumer's stream moved | 1.24% | An error of the simulator's client, which lacked the spare stream and the drain of the real one. |
| A late verdict | 0.78% | Mostly an observer that was lost or in a fade. Three of four now suffice. A standby also keeps its suspicion through its own fade, and observers open their sessions with it in advance. |
| A fade of a follower or an upstream owner | 0.69% | None. |
| A fade of the successor | 0.39% | None. |
| The replay | 0.39% | A claim fetches 24 KiB of the log instead of 96, because the adoption waits for them: about 25 ms for a successor without a replica. |
| A closed range, or a claim that was too low | 0.39% | The claim is repeated once. In a closed range, the standby proposes its assignment at its verdict. |
| The first input, or its commit | 0.36% | None. |

The fourth observer keeps its veto: a standby that lacks its report asks it to probe the suspect. Under packet loss, all four must still report.

Rare samples of 3.2 and 15 s were assigned owners that a claim had passed, and that waited to renew. They now renew at once.
Samples of 15 to 41 s in `two_thousand_nodes` came from the testbed, which did not follow a task whose expected epoch went to another node.

## Results

| Simulated; seeds 21 to 23, the same faults | Before: samples; p50 / p90 / p99, ms | After |
| --- | --- | --- |
| Single losses | 1,321; 516 / 617 / 867 | 1,356; 518 / 611 / 945 |
| The p99 of each seed | 777, 825, 962 | 874, 795, 1,510 |
| Losses of 5 in 60, seed 21 | 343; 621 / 797 / 940 | 353; 576 / 764 / 1,053 |
| Seed 22 | 308; 600 / 865 / 2,389 | 319; 567 / 771 / 2,231 |
| Seed 23 | 457; 607 / 814 / 8,707 | 468; 582 / 803 / 1,621 |

The later code includes unrelated changes. Samples of many seconds include tasks that were unavailable. The single losses of seeds 3 to 5 had a p99 of 806, 816 and 858 ms with part of the changes. Fades on the path, about 2.7% of these samples, set the p99 near 800 ms.
The slowest single losses of seed 23 were tasks in a planned move, or without a second standby.

| False verdicts / fades; 60 detectors, 30 minutes | Field | Degraded | Narrowband |
| --- | --- | --- | --- |
| Four observers | 9 / 7,245 | 12 / 7,157 | 37 / 4,210 |
| Three of four | 11 / 7,182 | 9 / 7,268 | 33 / 4,359 |

`mass_loss` was not improved. Its simulated goodput is 0.33 to 0.37 on five seeds and 0.56 on a sixth; tasks that have lost all replicas or most witnesses limit it.

## Stalls

On busy hosts, most false failovers follow a stall of the suspect's process. A node whose tick was late now announces a longer timeout in its heartbeats: four times
that delay, at most 1 s, for 5 s. A loss within those 5 s is detected later by as much.

The only comparison on real processes ran on a host that was 95% busy, and two of three runs with the margin did not finish in their time limit. `field_half` for 75 s, with about 375 fades:

| | p50 / p99, ms | False failovers | `double_loss`, p99 |
| --- | --- | --- | --- |
| Without, seeds 81 to 83 | 718 / 2,023; 711 / 2,091; 668 / 1,768 | 12; 20; 17 | 1,250; 965; 1,120 |
| With, seed 83 | 657 / 1,355 | 2 | 904 |

## Large fleets

| Finding with 1,000 or 2,000 nodes | Change |
| --- | --- |
| After a power cut of all nodes, voters declared restarted nodes failed, and tasks moved to their standbys. | Voters await a node while one in 50 joins again within each 2 s. A task whose witnesses have mostly restarted stays on its owner. |
| `cluster status` hung without a quorum. | The query has a deadline of about 7 s and replaces silent delegates. The client gives a repeated attempt 8 s. |
| An overloaded voter was never replaced. | It is replaced after three missed probes, 5 s apart, unless over a quarter of the voters miss them. |
| Successors sent 2,621 commands while the voters were slow. | From 100 nodes, a successor leaves its assignment to the voters for up to 10 s, while its predecessor stays failed. |
| `routes have failed` was logged 13 times without a mesh, and delayed verdicts by 3 s. | A flat fleet needs one more node that hears the suspect for each 100 nodes. |

None was run again at that size. Simulated restarts with slow CPUs, seed 1:

| Nodes; CPU time of a message | Before: duration; moved tasks | After |
| --- | --- | --- |
| 80; 2 ms | 41 s; 92 of 400 | 23 s; 0 |
| 160; 1.5 ms | With the first change alone, 38 s; 100 of 800 | 39 s; 2 |

Single seeds overstate this. Restarts of 45 nodes, by the CPU time of a message:

| | 1.5 ms | 2 ms | 3 ms |
| --- | --- | --- | --- |
| Seeds with moved tasks | 0 of 18 | 2 of 18 | 5 of 18 |
| The same, with both changes disabled | 0 of 9 | | 4 of 6 |
| Duration, s | 13 to 21 | 18 to 67 | 23 to 85 |

The remaining moves came from [a storm of EPaxos recoveries](restart-storm.md).

## The second run with 2,000 nodes

`1fa52ac3`, seed 1002: a failover p50 / p99 of 741 / 6,082 ms, and 452 false failovers. The classes come from the nodes' logs and the fault log.

The power loss of 180 tractors stalled consensus for about 10 s, and 13 voters logged a full link. They reached 2,605 verdicts on 181 nodes, each of which could become a
command that conflicts with the earlier ones. The owners also closed about 3,000 ranges in five of those seconds, to replace witnesses. Nearly every slow sample needed consensus in that time.

| Of 9,545 takeovers, over 3 s until the first output | Count; over 6 s | Cause | Change |
| --- | --- | --- | --- |
| The standby was lost too | 54; 41 | At least 44 took two assignments. In the traced ones, the first named the dead standby. | 1 |
| The log opened, and the replay waited | 29; 13 | In 19, the upstream task had just moved too. Its successor announces itself only to the consumer's owner and standby. | 1, 2 |
| The log opened, and no input came | 9; 6 | Five are sources. Probably the gateway's view lagged. | 1 |
| A closed range | 22; 1 | The owner was replacing its witnesses, so no claim could succeed. | 1 |
| A second loss, or a late witness quorum | 15; 5 | The slowest, 32 s, fenced only when the tractors returned. | None |

Those are the times to a commit. Six of the report's 20 slowest samples, five of them over 33 s, had committed within 1.6 s. Their delivery waited for a downstream task
that the testbed counts as unavailable, because another of its inputs had no live replica. The testbed excuses that task, but not these.

| False failovers | Count | Change |
| --- | ---: | --- |
| A verdict on a running node; 196 within seconds of a scheduled fault or its end, when the hosts are busiest | 248 | None |
| After a false local verdict, the live owner renewed its assignment and displaced the successor. That counts a second time. | 107 | 3 |
| The same after a voter's verdict, or a late assignment displaced the successor by a third node | 41 | 1 |
| A verdict 2 to 12 s earlier; in two of three traced cases, a late command | 42 | 1 |
| Not classified | 14 | |

None of the changes was run at that size. Each has a simulated test that fails without it.

1. A voter skips a duplicate verdict while a failover of its own is in flight. For six losses and a commit time of 2.5 s, nine voters propose 11 commands instead of 65.
2. **Removed again** (`f28ab731`): a subscriber asks the witnesses after two unanswered attempts, also with a quorum. With consensus stopped, such a successor waits for it.
   The random trials broke no promise, but in seed 32 of `PerNodeStages` a task kept two stale witnesses beyond the 60 s limit. Probably a learned fade of 2 s
   had stretched the wait for their optional replacement, which a planned move then restarted. A limit to 100 nodes or more (`c6129c2e`) only hid this path from the trials, so both were removed until that failure is understood.
3. A standby probes a node that only local deciders have declared failed. It could miss the retraction, and then waited 3 s for the voters, while the owner waits only 2 s.

The first change alone, for a simulated power loss of 20 in 120 idle nodes. The voters' links are narrowed to stand for a larger fleet. At their full 1,250 kB/s, it changed nothing on four seeds.

| Voters' links; seed | p90 / p99 until the log is open, s | With the change | Also delaying a mass failure's plans by 125 ms |
| --- | --- | --- | --- |
| 180 kB/s; 1 | 7.3 / 7.6 | 4.4 / 5.1 | 0.9 / 4.3 |
| 220 kB/s; 2 | 1.0 / 4.1 | 0.6 / 1.0 | 0.7 / 4.2 |
| 220 kB/s; 3 | 4.5 / 5.3 | 0.7 / 4.5 | 3.2 / 4.3 |
| 220 kB/s; 4 | 0.8 / 4.0 | 1.1 / 4.1 | 0.8 / 1.1 |

The delay was to let the plan see the standby's loss. It showed no consistent gain, and raised the p90 by 7 to 115 ms on full-rate links, so it was not kept.
At 100 kB/s, no assignment finished in 12 s without the change, and 32 did with it.

## What remains

- A gap of over 2 s between joins ends the voters' wait after a restart, and a voter that is new awaits nobody.
- **An assignment to a dead standby costs a second command, and nothing starts before the first has executed.** The third node cannot simply claim: the first assignment would end it.
  An `Assign` could name a fallback owner, which the state machine takes if the first is Down.
- A voter still repeats its verdict, with notices to all dependents and voters, and sends one command for each lost node. Required witness replacements start within 2 s, even while failovers wait for consensus.
- With a quorum, a gateway that only publishes asks no witness for a source's successor.
- The stall margin is a trade-off that these two runs do not settle. With it, the suspicion's p90 / p99 rose from 402 / 805 to 659 / 1,247 ms, and the verdict's p99 of 1,493 ms alone takes the whole target.
  False failovers fell from 574 to 452, but the seed, the steal time and other code differ too.
- An owner that fails while a planned move prepares is succeeded by the move's target, which may lack the log. That took 2.1 to 2.5 s in the simulator, although the displaced hot standby needs 0.65 s.
  The successor, the upstream owners and the voters must all prefer the same node, so the record has to show whether the target is ready.
- A new standby could fetch its missing entries at the suspicion: about 140 ms for 0.4% of the samples.
- Control messages per moved task are unchanged. Each node gets about 13 broadcasts and 4 polls a second, so only fewer commands reduce them.
- `scarce_cpu` misses its p99 of 5 s: 2,577 / 6,702 ms on eight shared cores (seed 25, 86 samples, no false failover). Its earlier sample of 30 s did not recur there, and is not traced.
  On four shared cores, seeds 25 and 26 had a p50 of 38 and 20 s, with an overloaded testbed.
