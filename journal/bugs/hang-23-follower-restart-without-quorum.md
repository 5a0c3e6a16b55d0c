# HANG-23: without a quorum, one restart stopped a task with a bare witness majority

**Found by** an independent model tester of the replicated log and its failover.

**Symptom.** Four of six witnesses remained. A follower restarted on its intact disk, and nothing committed until the quorum returned.

**Cause.** A restarted witness counted only once the silent ones were Down, which needs a quorum. Claims never counted it.

**Fix.** After 7 s without the others, a restarted witness counts if a majority of its observers confirms its disk, and either half of
all witnesses have replied unrestarted, or the request is a write and the witness was silent for less than 7 s.

**Failed attempt.** Disk marks alone. `TestRolledBackWitnessDoesNotCompleteAFenceQuorum` showed that one rollback and a partition then lose
data, because marks miss the last second.

**Remains.** A bare majority of an odd set still waits if one of its members was away for longer, or if the owner is lost too. That member
cannot be told from one that accepted a successor in the other partition and was then rolled back. The log also waits if most of that member's observers are unreachable.

**Why no rule on the owner can end that.** Take the witnesses O, A, B, X and Y, of which O, A and B are the replicas. In one run, B is off and returns. In
another, B is with X and Y, where a successor fences it and commits; B's disk is then rolled back by less than a mark interval, and B returns. O, A and B have the same state in both
runs, and the second has one loss. A commit in the first is therefore a second commit at one index in the second. Only a fence that waits until
other nodes on O's side know of it could tell them apart, and that would end the failover across a partition.

**Cost.** Such a restart stalls the log for 7 s.

**Tests.** `TestRestartedWitnessCompletes…`, `TestRolledBackWitnessDoesNotCompleteABareMajority` and `TestBareMajorityOfAnOddSetCountsAPromptRestart` in `replog`.

## Independent review

An independent model reviewer agreed that this is [inherent](../../docs/guarantees.md#inherent-limits). `TestBareMajorityOfAnOddSetDoesNotCountASlowRestart` requires the wait.
