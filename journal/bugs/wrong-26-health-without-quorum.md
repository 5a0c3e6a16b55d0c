# WRONG-26: idle tasks were healthy without replicas, and a long outage was shown as 250 ms

**Found by** an independent model tester of the dashboard.

**Symptom.** After four of seven nodes were killed, idle pipelines stayed `healthy`. When the nodes returned after 40 s, the
timeline showed outages of 250 ms, or of "at least 0 ms".

**Cause.** An idle owner learned of lost followers only from verdicts, which need a quorum (LOSS-16). The timeline dates an event
at its commit, and measures the silence from a decider's notice; both start again with the quorum. An outage below 1 ms was sent
as 0.

**Fix.** The fix of LOSS-16 ends the first part. The timeline checks for a quorum every 2 s, and marks the outages of the 10 s
after its return as lower bounds.

**Rejected and failed attempts.** The exact outage is unknown to the timeline, because some tasks fail over without a quorum and
others wait.

**Cost.** One timer every 2 s on each node.

**Test.** `TestOutageAcrossALostQuorumIsNotUnderstated`, and the tests of LOSS-16.
