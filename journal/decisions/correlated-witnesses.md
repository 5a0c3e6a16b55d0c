# Correlated witnesses

Status: modeled, not built. `make models` repeats the searches and prints the table.

## Problem

Each node prefers one witness set for all of its logs, so the five tasks of a pipeline need five independent majorities. After the loss of 44% of the nodes, each exists with a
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

## The rule, for docs/replicated-log.md

Add to rule 6: "The tasks of a pipeline prefer the same witnesses, in groups of at most 16, with a minority in each zone. Each task has its own set, generation and ballots. A batch
of requests or of proposals is checked, answered and counted for each task, and only a task's owner adds it to one."

`SetWitnesses` already checks each task, and one proposal already covers all logs of a node. The log's messages already travel in batches, with a reply for each.

## Availability

Pipelines that can run, in percent; in parentheses, tasks. `internal/testing/logmodel/availability` draws 1,000 losses with 100 pipelines each. Placement is random and spread over the zones.
A pipeline has five tasks, and needs all. A task needs all three replicas, or one of them and a witness majority. A test compares the estimate with the binomial distribution.

| Nodes, zones | Loss | Sets per node (today) | Sets per pipeline | Limit of the replicas |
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

Today's 12.6% lies within the measured 7 to 20%. The share of tasks stays the same; their failures only coincide. **The gain ends at 42%, not at the replicas' 64%**,
because a third of the groups still lose their majority. Below a loss of a sixth, there is almost nothing to gain. The estimate ignores capacity, the control quorum, classes of nodes and stale sets.
Pipelines are independent in it. If nearby pipelines choose the same few members, the mean stays and the variance grows.

## Cost

These are not measured. A node's failover now involves the sets of about eight groups instead of one, so its claims share fewer batches and need more sessions. A lost witness makes each owner of the group propose by itself,
and one proposal carries a member list for each group. In return, a task that moves keeps its witnesses. Today each move is followed by a replacement, which closes the range and blocks claims meanwhile.

## Build plan

Nothing stored or sent has to change, and an old node that moves a task back to its own set is harmless.

1. `controlplane/placement/witnesses.go`: `ChooseWitnesses` takes the task. Its group is the pipeline and a block of 16 tasks, in an order that a rescale disturbs little. The rendezvous key names the group instead of the owner.
2. Today's preference is cached in the node and depends on its history, so two owners would disagree. Derive it from the control state instead: take the recorded set of the group's first task while `needsNewWitnesses`
   accepts it. Otherwise keep its valid members, and fill up by rendezvous. Sample candidates; ranking 2,000 nodes takes 1.8 ms for each group.
3. `costWitnessOwner` covers the owners of the whole group, but a move onto a witness must not cause a replacement. Keep the limits for zones and voters.
4. `dataplane/replog`: `review.go`, `failover.go` and `status.go` ask for each log. `MustReplaceWitnesses` takes the preferred set. A valid set that merely differs from the group's is replaced as optional work.
5. `controlstate.internWitnesses` shares slices among an owner's tasks; share them within the pipeline, or the state grows. `checkSessions` must keep sessions with up to 11 nodes for each group.
6. Measure messages for each moved task, the bytes of `SetWitnesses` and the sessions of a node against today's sets. Combine the proposals of several owners only if that shows a need.

Plant in `test/defects`: key the preference by the owner, caught by a test that the group's sets become equal; drop the zone limit; check only the first task's epoch in `SetWitnesses.apply`; clear `next` when a proposal fails.
