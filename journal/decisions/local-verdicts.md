# Local verdicts as the usual path

Status: modeled, not built. The model is `internal/testing/logmodel/ownership`; `make models` repeats every search.

## Problem

Voters saturate on the failure detector's traffic, and their verdicts come late in a mass failure. Replicas already take over by themselves when there is no
quorum. The proposal makes that the usual path: the standby reaches the verdict, picks its own standby, and proposes its own assignment. Voters still mark nodes
Down, and assign what no claim takes.

## Result

**Safety needs no new rule.** In the model, any node reaches a verdict at any time, and voters assign the task to any node at any time. Rules 6 and 13 to 15 keep one writer and lose nothing.
The successor's standby is advice: no rule reads it, and with [a spare](spare-follower.md) only the manifest gives roles.

**The order of proposals needs one.** `Assign` compares only the epoch, so the first proposal wins, whoever runs the task. If that is not the running successor, it ends,
and the task fails over again. That is safe and converges, but doubles the outage. The obvious change, setting `renewalDelay` to zero, causes exactly this.

## The rules, for docs/replicated-log.md

14. **Takeover.** At its own verdict or a voter's, the claimant runs steps 5.2 to 5.4, and commits without consensus. It chooses its standbys. Once its manifest is durable, it
    proposes its assignment, and repeats that until the record's epoch changes. Only the record makes it assigned: until then it neither bids for the assigned ballot nor replaces witnesses.
    It then bids for that ballot, and its entries keep their epoch. It ends if the record names another node or a later epoch.
17. **Other assignments.** A claimant whose manifest is not durable, a claimant that has ended, and an owner that was fenced propose their own assignment after 2 s, if the epoch is
    unchanged. Voters assign the task of a Down owner at once to its first live standby, or to any node if no claim can take it. Otherwise they wait for one takeover, and then assign it, claimed or not.

Rule 17 affects only speed. Its waits cannot exclude a second failover: a proposal that is in flight can still win against a later successor, and so can a voter's choice of a
standby that the second standby has passed. The searches reach such states, and converge from them.

## Invariants

| Name | Meaning |
| --- | --- |
| one-writer | An instance has an output accepted only if its log has every output that was accepted before. |
| recoverability | The highest manifest of each quorum of the record's witnesses leads to every accepted output. |
| unique-ballot | No two instances hold one ballot. |
| convergence | From every state, without further faults or verdicts, the record comes to name the only instance, and that commits. |
| stable-successor | If a successor commits and nothing has passed it, that instance is the one. |

The last two run one fair schedule from each state, in which the waits of rule 17 are priorities. They do not show convergence under every schedule.

## Counterexamples

| Wrong rule | Violates | Shortest trace |
| --- | --- | --- |
| The successor proposes at its verdict | stable-successor | A and B take over from the same segment. B has the higher ballot and commits. A never becomes durable, but its assignment ends B. |
| A fenced owner renews at once | stable-successor | After a false verdict, its proposal beats the successor's. |
| Voters assign to another node at once | stable-successor | The same, with a true verdict. |
| The successor proposes nothing | stable-successor | The old owner's renewal ends it. |
| Its own proposal counts as the assignment | unique-ballot | Voters assign the same epoch to another node. Witnesses grant an assigned ballot to everybody. |
| It takes the assigned ballot without a bid | one-writer | It overwrites the manifest of a rival, or of an owner that has outbid it. |
| It replaces witnesses before the assignment | convergence | It closes the wrong range, and the replacement never ends. |
| An owner leaves its witnesses without closing the range | one-writer | A standby with a stale view commits through the old set. |
| Voters leave claimed tasks alone | convergence | The owner is dead, and the claim expires. |
| A fenced owner never renews | convergence | The successor dies before its proposal commits. The record names a live node that runs nothing. |

The first row was my own first rule. Random walks found it; the searches of the correct rules until then had only one claim. There are 22 defects in all, four of them for
[batches](correlated-witnesses.md), and the search finds each within 50,000 states.

## Searches

| Bounds | States, all searched |
| --- | ---: |
| Two claims in one range, a successor's assignment | 6,342,867 |
| Two claims, a follower replacement | 4,998,296 |
| Two claims, a rolled-back witness | 3,792,858 |
| Two claims, a crash | 832,841 |
| A claim, a successor's assignment, a voter's assignment | 7,422,197 |
| A claim, a successor's assignment, a witness replacement | 6,577,308 |
| A claim, a voter's assignment, a follower replacement | 14,443,554 |
| A claim, a voter's assignment, a crash | 2,219,275 |
| A claim, a witness replacement, three deleted manifests | 6,548,295 |
| A voter's assignment, a witness replacement, three deleted manifests, a follower replacement | 1,745,160 |
| Two witness replacements, three deleted manifests, a follower replacement | 421,871 |

800,000 random walks of 38 million steps found no violation either. They have up to four claims and assignments, two of each replacement, two crashes and a rollback.

There are three nodes, ranges of six ballots, and two disjoint sets of three witnesses, in which two stand for a majority. Only the walks combine rivals, voters and witness replacement,
and only they deliver a manifest after its round has ended. Two claims in different ranges with an assignment exceed the limit of 25 million states, without a violation up to there.
A search of a claim, a voter's assignment and a witness replacement was stopped unfinished.

The rules are transcribed from `claim.go`, `ballots.go`, `witnesses.go` and `Log.applyRecord`. Tests compare the model's witness with `witness.Store`, and its epochs with `PredictAssignment`.
The rest of the match is by reading. The model found no bug in today's rules.

**Omitted:** time, and so the rate of false verdicts, which decides whether this change stays; lost and absent witnesses, disk marks and more than one rollback; log creation; log-only owners;
forced recovery; a node that restarts; the effects of an instance outside its log; how readers find the owner. Consensus is one atomic record with stale readers.

## Build plan

Gate all of it on protocol 4. Paths are in `internal/node`.

1. `dataplane/replog/renewal.go`: add a way to make a takeover's renewal due. Call it from `finishPublishing` for an unassigned log. Keep `renewalDelay` for all other renewals.
   Takeovers that become due during a proposal share the next one, as today. Keep one `Assign` for each task, so that they fail separately. A failed proposal of a durable takeover should be repeated sooner than after 2 s.
2. `dataplane/proxy/locations.go`: the assignment now starts one round after the verdict, so readers must not wait for it. The successor sends the existing `Location`, which carries its ballot,
   to the owners of its neighbors at the takeover. Lookups at witnesses remain for other subscribers; today they run only without a quorum.
3. `controlplane/detector`: observers also report to the standbys of the suspect's tasks, and retract there. Those decide with the code of `decider.go`. No verdict while an observer in the
   suspect's cell hears it, or while the deciding node hears no majority of the log's witnesses.
4. `dataplane/replog/owner_watcher.go`: claim at the local suspicion and take over at the local verdict, through `claimLog`, with standbys from placement. Keep the ranks: a second standby acts only if it suspects
   the first too, or after its turn. Keep the polls for a lost quorum only, since they cost traffic for each log.
5. `controlplane/scheduler`: apply rule 17 in the failover plan. Send intents (`intents.go`) only to a node that is no standby. An assignment to the standby equals the standby's own, so whichever commits first serves.
   A later `SetStandby` corrects a choice that overloads a node.
6. Count false failovers, and assignments that end a committing successor, before and after.

Plant in `test/defects`: make every renewal due at once; make a takeover due in `takeOver`; never make it due; call `confirmAssignment` from the proposal's callback, whatever its result; drop `isAssigned` from
`canMoveTo`; let voters assign to another node at once; let voters skip tasks with a live standby; drop `renewIfUnreplaced`. Those that violate stable-successor need tests that count instances, because the promises hold.
The bid for the assigned ballot and the closing of a range are already planted.
