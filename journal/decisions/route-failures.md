# When a link of a mesh fails

## Problem

Until its routes converge, which takes 2 s, a failed backhaul link cuts a part of all pairs of nodes. Every node is alive, but some observers and deciders
cannot hear it. On `mesh_faults` that caused 39 to 98 false failovers. Counting messages by kind in the simulator showed that the verdicts were the smaller
part: each *suspicion* made standbys claim logs and fetch inputs, which raised deliveries from 2 to 11 MB/s on 72 nodes, filled the cells, and hid more heartbeats.
With T fixed at 2.6 s, the same cut had no false failover and a `goodput_ratio` of 0.36 instead of 0.015. So the aim was to behave like that only during a cut.

## Decision

1. **Indirect probes.** A decider that lacks an observer's report, or the replies of several voters, asks the other observers and voters to probe the suspect. A single failure causes none.
2. **Proof.** When a fade ends, the decider's own probes are answered first. Two suspects that answer only others therefore prove failed routes, and all voters then use a timeout of 3 s for 3 s.
3. **Fewer suspicions.** With more than four suspects, one is announced only if at most one report is missing. If most suspects lack two, verdicts wait up to one more T for the proof.
4. A node with three silent peers starts no optional work, and for 12 s after a proof no node is degraded for its link.

## What each gains

Simulator, `mesh_faults` at half size (72 nodes), only the cut, at `72a2ce17`. That commit also made owners wait for the routes before they replaced a follower. Each row removes one part.

| Without | Seeds | `goodput_ratio` | Latency p50 of the cut, s | False failovers |
| --- | --- | --- | --- | --- |
| Nothing | 5 | 0.28 to 0.44 | 3.0 to 4.2 | 0 to 2 |
| Indirect probes, and so the proof | 2 | 0.03, 0.04 | 10.0, 11.2 | 32, 33 |
| The proof | 2 | 0.11, 0.07 | 6.1, 7.1 | 4, 14 |
| Fewer suspicions | 2 | 0.20, 0.18 | 5.2, 4.9 | 3, 5 |
| **The owners' wait (removed since)** | 5 | 0.25 to 0.54 | 2.2 to 3.7 | 1 to 2 |
| That, and the pause of optional work | 5 | 0.27 to 0.53 | 2.5 to 3.5 | 1 to 2 |

Real processes, 144 nodes on 12 cores that were about 90% busy, one run each. The last three have a shorter warmup, and the last has another seed.

| Version | `goodput_ratio` | Latency p50 / p99, s | False failovers | Moves for degradation |
| --- | --- | --- | --- | --- |
| Parts 1 and 2, and the first half of 3 | 0.20 | 4.9 / 10.7 | 18, of which 3 in warmup | 9 |
| With the wait for the proof | 0.35 | 4.3 / 11.8 | 0 | 43 |
| The same, without any wait at the owners | 0.40 | 3.5 / 11.4 | 0 | 23 |
| All four parts (`2a1b82d5`) | 0.34 | 3.3 / 16.8 | 1 | 0 |

The targets of 0.4 and 2.5 s are **missed**. After convergence the two remaining links are full until the cut one returns, which only placement by distance can change.

## Wrong guesses

- **That owners should keep silent followers until the routes return** (`b39fc409`, removed in `9a138f72`). With the pause of optional work, it raised the ratio from 0.32 to 0.42 in the first two seeds, but lost in the table above:
  a nearer follower lets a pipeline continue.
- **That indirect probes suffice.** They did on idle nodes, 0 verdicts against 13. Under load their answers queue behind the traffic that the suspicions cause.
- **That every node should raise its whole time scale.** It gained a little in two seeds, 0.47 and 0.60 against 0.41 and 0.43. But the loss of a zone looks the same to a single node, and
  would have slowed the clients' hedges at the worst time. It was never committed.
- Each reply to a probe forwarded a refutation, to all voters if an audit had found the suspect: 7,800 a second on 72 nodes. An investigation now forwards three.
- The wait for indirect replies at first replaced the deciders' ranks, so all three proposed: 150 assignments for 83 tasks instead of 86.

## Cost

The verdict on a node with a dead observer comes two round trips later. If about half of all nodes fail, verdicts take up to twice T.
