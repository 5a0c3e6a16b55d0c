# Correlated witnesses

`make models` repeats the searches and prints the table of availability.

## Problem

Each node preferred one witness set for all of its logs, so the five tasks of a pipeline needed five independent majorities. After the loss of 44% of the nodes, each exists with a
probability of 0.66, and 7 to 20% of the goodput remained. The proposal: groups of at most 16 tasks of a pipeline prefer the same members.

## Result

**No rule changes.** A witness keeps one record for each task, and no rule reads another task's state. The rules hold for any choice of members, as they must today, when all logs of a node share a set.
The tasks interact only in batches. `internal/testing/logmodel/ownership` has one task, and models the others by their effect on it: a batch that fails because of another task is a lost proposal.
The bounds, state counts and omissions are in [local verdicts](local-verdicts.md). No search has two tasks, or witness sets that overlap.

| Shortcut in a batch | Shortest trace |
| --- | --- |
| One task's `SetWitnesses` moves its whole group | The record names witnesses that have no manifest of the other tasks. |
| One epoch check for the batch | The task was assigned meanwhile. Its new owner fences the old set, which deletes its manifests, and waits forever. |
| An owner abandons its set when the batch fails | An earlier copy of the proposal commits, and the owner stays on witnesses that the record does not name. |
| A witness's reply counts for every claim in the batch | It has rejected one of them, so two claimants hold one ballot. |

## The rule

Rule 6 says: "The tasks of a pipeline prefer the same witnesses, in groups of at most 16, with a minority in each zone. Each task has its own set, generation and ballots. A batch
of requests or of proposals is checked, answered and counted for each task, and only a task's owner adds it to one."

`SetWitnesses` already checks each task, and one proposal already covers all logs of a node. The log's messages already travel in batches, with a reply for each.

## Availability

Pipelines that can run, in percent; in parentheses, tasks. `internal/testing/logmodel/availability` draws 1,000 losses with 100 pipelines each. Placement is random and spread over the zones.
A pipeline has five tasks, and needs all. A task needs all three replicas, or one of them and a witness majority. A test compares the estimate with the binomial distribution.

| Nodes, zones | Loss | Sets per node | Sets per pipeline | Limit of the replicas |
| --- | --- | --- | --- | --- |
| 2,000, 40 | 44% of the nodes | 12.6 (66.2) | **42.3** (66.2) | 64.1 (91.5) |
| | The same, 16 tasks in a pipeline | 0.2 (66.2) | 15.9 (66.3) | 24.1 (91.5) |
| | 30% | 67.3 (92.4) | 80.4 (92.4) | 87.2 (97.3) |
| | A sixth | 96.8 (99.3) | 97.3 (99.4) | 97.7 (99.5) |
| | 2 zones | 100 | 100 | 100 |
| | 2 zones and 100 random nodes | 99.6 (99.9) | 99.7 (99.9) | 99.7 (99.9) |
| | 18 zones | 11.7 (65.2) | 42.5 (65.4) | 64.8 (91.7) |
| 600, 12 | 5 zones | 79.5 (95.5) | 79.3 (95.5) | 79.3 (95.5) |
| | 6 zones | 3.2 (50.0) | 31.0 (49.9) | 62.3 (91.0) |
| 60, 3 | 1 zone and 6 random nodes | 59.0 (89.2) | 85.8 (88.7) | 95.9 (99.2) |

The 12.6% lies within the measured 7 to 20%. The share of tasks stays the same; their failures only coincide. **The gain ends at 42%, not at the replicas' 64%**,
because a third of the groups still lose their majority. Below a loss of a sixth, there is almost nothing to gain. The estimate ignores capacity, the control quorum, classes of nodes and stale sets.
Pipelines are independent in it. If nearby pipelines choose the same few members, the mean stays and the variance grows.

## What was built

The preference is a function of the control state, so owners agree without a message. It is the acceptable recorded set of the group that has the most members up, or else a new one by rendezvous hashing.
So the first owner that replaces a stale set decides for the others. The plan had been to follow the group's first task, whose owner may be the one that is absent.

- A new set hashes all nodes once, in about 0.2 ms at 2,000. Sampling by index was not used: owners whose views differ in one node would get different sets.
- A set of which under a third would be chosen again is replaced. That covers a cluster that has grown, a new home, and the sets of `bbb3013`.
- On a mesh, the home and its adjacent cells get two members each before farther cells do, and no cell gets a majority.
- **The group's owners and standbys come first.** We had kept the rule that an owner is no witness, because it is absent when its witnesses are needed. That was a wrong guess: a loss of a fixed size that spares the owners has taken more of the others.
  With the holders of the logs as witnesses, the two conditions of a task tend to hold together.
- From 100 nodes, one restarted witness counts only as stale.

## Availability of whole nodes

`mass_loss` in the simulator, 20 seeds each. The ratio is that of the worst 5 s, which include the failovers. The simulator still had its own model of the transport.

| Witnesses | `goodput_ratio`: mean (range) | Results/s in the fault, of 150 |
| --- | --- | --- |
| For each node | 0.17 (0 to 0.45) | 34 |
| For each group, without its owners | 0.30 (0.09 to 0.55) | 58 |
| **For each group, owners and standbys first** | 0.38 (0.18 to 0.54) | 75 |

With real processes (`6afe2e6e`, 12 shared cores), seeds 911 to 915 gave 0.46, 0.41, 0.40, 0.44 and 0.31, a mean of 0.40. Seeds 916 to 920 gave 0.35, 0.64, 0.28, 0.46 and 0.34, a mean of 0.41. No run broke a promise.
Earlier runs with witnesses for each node had 0.07 and 0.20. So the target of 0.40 is met without a margin, and five other seeds may miss it.

In eight traced seeds of the second row, the pipelines that had a replica and a witness majority of each task ran again within 4 s, but for one pipeline, and for the seed that also lost the voters' quorum.
What remains is chance: three copies of five tasks all survive in about two thirds of the pipelines.

## Cost

`go test ./internal/testing/simulator -run '^$' -bench WitnessTraffic -benchtime 1x -nodes 150`, one seed, against `71a77803`. The figures are for each moved task.

| | Sets for each node | For each group |
| --- | --- | --- |
| Changes of witnesses | 6.5 | 3.4 |
| Claims and bids | 89 | 54 |
| Manifests | 262 | 161 |
| Batches of all log messages | 481 | 507 |
| Messages of consensus and the tree; their kB | 1,024; 157 | 1,149; 121 |
| Peers that a node's logs have sent to | 89 | 106 |

A task that moves keeps its witnesses, so they change half as often. But an owner's changes no longer share their batches or their proposal. Two measures keep that from growing with the cluster; [their gains](control-plane-scale.md#what-each-change-gains) are large at 2,000 nodes.
`SetWitnessesByDelta` names the kept members of a recorded set by a bit each, and fails if the hash of the result differs. From 100 nodes, one voter collects the changes for a failure timeout, which prolongs the time without claims by as much.

`make defects` plants: a preference for each task; no limit for a zone; an epoch check of only the first task; no check of the hash; and a set that is abandoned when its proposal times out.
