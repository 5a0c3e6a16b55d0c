# LOSS-16: without a quorum, an idle log never replaced a destroyed follower

**Found by** an independent model tester of the replicated log and its failover.

**Symptom.** The quorum was lost together with one follower's disk. For 45 s the task was `running` with three replicas. Two later losses destroyed 100 acknowledged messages.

**Cause.** A follower was replaced only after a verdict, which needs a quorum, or after an unanswered write.

**Fix.** While its node has no path to a quorum, an owner sends an empty write to each follower that has not answered for a follower
timeout. The usual timeout then replaces a silent follower, or reports the log as under-replicated and blocked.

**Cost.** Without a quorum only: one empty write per idle log and follower, about once a second.

**Tests.** `TestIdleLogReplacesAFollowerWithoutAQuorum` and `TestIdleLogReportsSilentFollowersWithoutAQuorum` in `replog`.
