# Local verdicts as the usual path

Status: built; see [What was built](#what-was-built). The model is `internal/testing/logmodel/ownership`; `make models` repeats every search.

## Problem

Voters saturate on the failure detector's traffic, and their verdicts come late in a mass failure. Replicas already take over by themselves when there is no
quorum. The proposal makes that the usual path: the standby reaches the verdict, picks its own standby, and proposes its own assignment. Voters still mark nodes
Down, and assign what no claim takes.

## Result

**Safety needs no new rule.** In the model, any node reaches a verdict at any time, and voters assign the task to any node at any time. Rules 6 and 13 to 15 keep one writer and lose nothing.
The successor's standby is advice: no rule reads it, and with [a spare](spare-follower.md) only the manifest gives roles.

**The order of proposals needs one.** `Assign` compares only the epoch, so the first proposal wins, whoever runs the task. If that is not the running successor, it ends,
and the task fails over again. That is safe and converges, but doubles the outage. The obvious change, setting `renewalDelay` to zero, causes exactly this.

## The rules of the model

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

## What was built

| Part | Design | Why not as planned |
| --- | --- | --- |
| Who decides | The standbys of the suspect's tasks, at most 16. Upstream owners and second standbys get their notices. | Each decider costs about 25 datagrams a fade. Upstream owners act [before the verdict](anticipated-replacement.md), so the hop costs nothing. |
| Evidence | Every observer reports, on a mesh one of them in the suspect's cell, and no probe is answered. Anything less is left to the voters. | Reports from four zones show that the decider is not cut off, at no cost. The claim's quorum is the check of the witnesses. |
| Voters | One passive report from each observer, and active ones from the third missing heartbeat. Later deciders start their majority check after their rank's delay. | They still need every loss, for `MarkDown` and for tasks without a standby. |
| The next standby | Each standby computes the voters' plan for all tasks of the suspect, and keeps its steps. | Eight independent choices would all take the emptiest node, and differ from the voter's, which costs a second repair. |
| The assignment | The successor proposes 400 ms after its manifest is durable, unless a voter's intent has arrived. | At once, each loss would cost eight commands instead of one, most of all when the voters are slow. The task runs meanwhile. |
| Rule 17 | Voters assign at once. | They choose the standby by the same function, so there is no takeover to wait for. |

The delay of the proposal is one of the model's schedules: it still precedes the 2 s of a fenced owner. One condition was added, which only prevents takeovers: a local verdict
counts only if the highest manifest is the suspect's. Without a quorum, it could otherwise end a successor that the record does not show. `make defects` plants twelve defects.

## Gains

Simulated: 60 nodes in 12 zones, the pipelines of `field_peak`, one loss every 5 s, four seeds of 80 s with the same fades and losses. Each row adds to the one above.

| Change | p50 / p90 / p99, ms | Successor starts, p50 |
| --- | --- | --- |
| Before | 589 / 685 / 1,049 | 419 |
| Local verdicts | 556 / 655 / 974 | 385 |
| [The upstream replaces the reader early](anticipated-replacement.md) | 508 / 570 / 965 | 382 |
| All later changes, on the real transport | 504 / 567 / 792 | 382 |

Real processes: `field_half --duration 70s --reduce-wakeups` on a quiet machine of 32 cores, at `be145b7b` and some unrelated commits. It alternated with the same code in which observers choose no local deciders.

| Seeds 61, 62 | Without | With |
| --- | --- | --- |
| Failover p50; p90; p99, ms | 586, 603; 714, 707; 833, 843 | 523, 532; 604, 612; 805, 745 |
| False failovers in 700 fades | 1 | 0 |
| Latency p99; repair p99, ms | 1,015, 1,008; 3,657, 4,538 | 1,016, 1,022; 3,389, 5,024 |
| CPU time, s | 1,381, 1,322 | 1,288, 1,284 |
| Control messages per moved task | 1,802, 1,816 | 1,777, 2,041 |

That last figure counts consensus and the tree, which local verdicts do not change: the same commands still reach every node.

### Where a failover's time goes

The end of each phase in ms after the loss, as p50 / p90 / p99, for seed 61. There are 248 and 251 samples. The hosts were 71% and 67% busy.

| Phase | Limit | Without | With | What it waits for |
| --- | --- | --- | --- | --- |
| Suspicion | | 223 / 244 / 255 | 240 / 258 / 267 | Two missing heartbeats at two observers; now at three, but without a further hop |
| First verdict | 325 | 390 / 432 / 464 | 377 / 388 / 410 | The longest fade and a hop; 12 ms for the phase of the heartbeats, and 34 for jitter and lost probes |
| The successor starts | 325 | 424 / 470 / 507 | 387 / 412 / 462 | Its own verdict |
| Replayed | 325 | 428 / 495 / 693 | 396 / 457 / 536 | The prefetch of inputs |
| Manifest durable | 385 | 497 / 551 / 611 | 462 / 493 / 586 | The slower follower, the sixth witness, and an fsync behind another |
| First output committed | 385 | 536 / 683 / 797 | 491 / 560 / 735 | The first input |
| Delivered | 410 | 586 / 714 / 833 | 523 / 604 / 806 | One hop |
| Assigned; off the path | | 475 / 520 / 558 | 511 / 531 / 545 | The voters' verdict and one round |

### The voters' load

A simulated fleet of 60 detectors with 15 voters, without data. Messages that a voter sends or receives, summed over all voters, for each fade and above the idle rate of 479 a second:
437 before, and 161 with eight standbys for each node. On the narrowband radio the total, with the idle rate, fell only from 448 to 382. The idle rate is the audits, which are unchanged.

`BenchmarkFleet/2000` of the stub fleet, one run of 20 s each: a voter has 907 messages a second instead of 1,460, and 17.6 ms of CPU time a second instead of 18.6, without the transport.
The assignment, which no standby waits for any more, takes 510 / 586 ms (p50 / p99) instead of 480 / 535, and 551 / 748 instead of 537 / 700 for two lost zones.

## False verdicts

The same fleet, with the same fades in each column; six seeds of 40 minutes. Nearly all false verdicts are two fades that overlap.

| Radio | Fades | Before | With local verdicts | Voters alone, with the same later rules |
| --- | --- | --- | --- | --- |
| Field | 14,308 | 22 | 24 | 16 |
| Degraded | 28,721 | 47 | 44 | 35 |
| Narrowband | 17,050 | 158 | 159 | 158 |

The first verdict of any of eight standbys counts, so every error of one decider is multiplied. Four had to be removed:

| Error | Evidence | Remedy |
| --- | --- | --- |
| Each estimates its own timeout, and loses its own probes | 12 and 21 false verdicts against 5 and 5, in shorter runs on the first two radios | Reports carry the observers' timeouts. The suspect answers a probe to all of its standbys. |
| **The standby's own prefetch fills its downlink** | 10 in 894 fades against 1, with whole nodes under load. The fleet without data showed nothing, and this was on `main` for half an hour. | The repeated reports measure that queue. The silence counts only up to the last report, less its delay, plus one probe interval: 2 in 2,061 against 1. Two intervals gave 4. |
| An observer in a fade misses the last heartbeat | Two of seven traced cases | An observer that has missed an earlier one counts as not reporting. |
| A cut link hides a node from four remote observers | One false verdict at the cut of a simulated `mesh_faults` | One observer shares the cell, and must be among the accusers. |

My first remedy for the queue changed little, 7 to 11 in 1,473: it took a delay above one heartbeat interval for a new heartbeat, and trusted each observer's first report.

A late suspicion and its retraction are a few milliseconds apart, and jitter exchanged them. A voter then passed over a live standby, whose takeover its assignment ended: 2,991 ms.
A suspicion that arrives within a round trip after a retraction is now ignored.

## Mass failures

| | Without | With |
| --- | --- | --- |
| A zone of 5 in 60 simulated nodes, p50 / p90 / p99, ms | 650 / 808 / 1,146 | 542 / 694 / 1,124 |
| 5 random ones; the p90 | 686 / 910 | 636 / 917 |
| A zone of 25 in 300 real nodes; one run, seed 63 | 709 / 906 / 1,341 | 635 / 869 / 1,280 |
| 25 random ones in that run | 755 / 1,025 / 1,419 | 751 / **1,140 / 1,526** |

After a loss of 8%, three suspects in ten have lost an observer too, and one task in twelve its standby. Those wait for a voter, whose verdict now comes about 35 ms later. So the tail gains nothing.
Three changes shorten a lost standby; none was measured alone on real processes, and the last came after the runs above.

- A second standby takes over on the local verdicts on both nodes: at about 440 ms instead of 510, in traced samples of different simulated runs.
- A successor without a replica asks for the last 96 KiB of the log with its claim. Sending them with the replica's fence was worse, because a cold path needs 200 ms for them, and the adoption waited.
- That successor was not told of the standby's loss, and chose it as a follower and as a source. Simulated, its log now opens at 687 ms instead of 709, and at most at 964 instead of 1,099.

## Other scenarios

Single runs on real processes, on cores that other work shared. None broke a promise.

| Scenario, seed; commit | False failovers / fades | Failover p50 / p99, ms | Target of the p99 |
| --- | --- | --- | --- |
| `double_loss`, 21; `897ee472` | 0 / 128 | 535 / **1,225** | 1,000 |
| `double_loss`, 72; `b9809c41` | 0 / 146 | 542 / **1,175** | |
| `narrowband`, 31 and 32; `897ee472` | 0 / 43; 0 / 46 | 3,102 / **11,190**; 3,152 / **8,600** | 6,000 |
| `degraded_radio`, 51; `be145b7b` | 0 / 259 | 2,119 / **4,580**; its latency p99 was 42 s | 3,500 |
| `scarce_cpu`, 52; `be145b7b` | 0 / 107 | 1,708 / 3,387 | 5,000 |
| `gray_failures`, 73; `b9809c41` | 0 / 194 | No loss; a latency p99 of 1,146 | |
| `mesh_faults`, 71; `b9809c41` | 1 / 286: a voter's at the cut, without any local suspicion | The lost zone: 4,488 / **7,499**, mostly in the replay | 2,000 |

The p99 of `double_loss` is the slowest of 67 or 88 samples. It is a source that lost its standby too, whose successor has no replica. In the second run, several slow samples had no
claim, 13 to 14 s after the previous loss. That is when witnesses are replaced, but the log level could not confirm it.

## The remaining tail

The 20 slowest of 621 single losses on 96 real nodes, at two and a half times the churn of `field_half`, took 781 to 1,584 ms. Only 11 of all logs opened more than 200 ms after the first verdict.

| Cause | Remark |
| --- | --- |
| A fade of the successor, a follower or a neighbor, or a second loss | Up to 300 ms and its recovery. About six nodes are on the path, so this alone sets a p99 near 800 ms. |
| The first input is late | A quiet task has no input until the testbed's probe has passed the earlier stages. The sample is then that message's latency, whose p90 is 750 to 810 ms. This is most of the tail without fades. |
| The standby is new, and lacks the log | After a planned move or another loss within the repair time of 2 to 4 s. |
| The owner was replacing its witnesses | Rule 6 has closed the range, so the takeover waits for consensus: 200 ms more, for 4 of 459 simulated samples. Deferring those proposals would widen that window. |

The slowest samples of `narrowband`, 7.1 to 11.2 s in two runs, all had a second loss, a degraded link or a fade of 2 s on their path; the p90 was 4.1 and 4.8 s. On `degraded_radio` (p99 4.6 s), the slowest were
new standbys of the busiest pipeline, which fetch their inputs at 5% loss, and second losses. Neither was improved.

[Later work](failover-tail.md) classifies the tail, accepts three of four observers, and shortens the suffix of a claim.
