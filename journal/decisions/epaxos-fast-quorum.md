# EPaxos: the fast quorum and the number of fsyncs

## Problem

The starting design asks for optimized EPaxos\* (fast quorum 3 of 5, 6 of 9, 11 of 15), for safety when two voters
return with old disks, and for an unattended restart with two voters missing. The three cannot hold together.

Take five voters and two conflicting commands without a dependency edge. A proposed x and B voted for it; E proposed y
and D voted for it; C has no record. All five have restarted. Either A committed x with {A, B, C} and then A and C
rolled back, or E committed y with {C, D, E} and then E and C rolled back. The disks are the same in both histories.
Recovery must abort one command, and may abort the one that was executed. The optimized variant breaks this tie by
asking the coordinators, and a rolled-back coordinator's answer proves nothing. The design noted that its thresholds
had no slack here, and guessed a fast quorum of 13 of 15.

## Options

| Option | Two rollbacks | Unattended restart | Sequential fsyncs |
| --- | --- | --- | --- |
| Optimized quorum; the coordinator fsyncs its commit | Can lose a commit | Yes | 2 |
| The same, but recovery waits in the ambiguous case | Safe | No | 2 |
| **One more fast vote (baseline EPaxos\*)** | Safe | Yes | 1 |

Let `e` be the number of voters that a fast quorum omits. A quorum with restarted voters has `majority + 2` members, of
which `majority` are reliable. No voter casts a fast vote for both x and y, so `majority > 2e` proves that one of them
had no fast quorum. That gives 3 of 3, 4 of 5, 7 of 9 and 12 of 15; 13 is not needed.

Latency from `Propose` to `Execute` in the simulator: 1,000 sequential commands, 20 ms one way plus up to 5 ms of
jitter, 1% loss with retransmission, 10 ms per fsync, no fades. Both columns run the same code with one fsync, so a
safe optimized variant would take 10 ms more than shown.

| Voters, of which dead | Chosen: fast commits | p50, p99 (ms) | Optimized: fast commits | p50, p99 (ms) |
| --- | --- | --- | --- | --- |
| 3, 0 | 96.8% | 56, 125 | 100% | 54, 58 |
| 3, 1 | 0% | 125, 172 | 100% | 55, 100 |
| 5, 1 | 94.7% | 57, 127 | 100% | 55, 59 |
| 5, 2 | 0% | 127, 174 | 100% | 56, 102 |
| 9, 1 | 99.2% | 57, 59 | 100% | 56, 58 |
| 9, 2 | 89.5% | 58, 129 | 99.6% | 56, 60 |
| 15, 1 | 99.9% | 57, 59 | 100% | 56, 58 |
| 15, 2 | 97.2% | 58, 126 | 99.8% | 57, 59 |

With the optimized size and the present recovery rules, `TestFastCommitSurvivesTwoRollbacks` commits two values for
one instance at 5 and 9 voters. The optimized variant's own `Waiting` threshold was not built.

## Deviations from the starting design

These are our own analysis. They are simulated, not model-checked.

- **No fsync before a request or after a commit.** The design required both, which makes three in sequence. Ballots
  contain the incarnation, and "the coordinator answered, so abort" applies only to an unrestarted coordinator, which
  has its memory. Only votes need to be durable.
- **A restarted coordinator counts as an ordinary restarted voter** in the recovery of its own instances. Excluding it
  would leave 6 responders of 9 where 7 are needed, after a power cut from which two voters do not return.
- **Instance ids contain no incarnation**, so that dependencies remain one index per coordinator. A restarted
  coordinator skips one proposal window (16 indexes) beyond what a quorum knows, and recovers those as Nop.
- **`Waiting` carries no vote count.** With this quorum, every waiting recovery has enough votes to refute its rival.
- **Validation waits for any quorum**, not for all of the first one. Visibility needs only that quorums intersect. A
  responder that dies then forces no new ballot, and all stages share one retransmission loop.
- **The automatic `Reconfigure` after a power cut drops the voters that do not answer.** Ten live voters of 10 tolerate
  four more losses; 10 of 15 tolerate two.

## Limits

- At most two voters of a configuration may lose fsynced state; one, if it has two or three voters.
- With five or fewer voters, a quorum that needs a restarted voter is the whole set. If one is gone for good, only
  forced recovery helps. The design's rule that observers vouch for a restarted node's WAL is not built for voters.
