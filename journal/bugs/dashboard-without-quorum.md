# Without a quorum, the dashboard showed dead tasks as healthy, and hid the length of the loss

**Found by** an independent model tester of the dashboard.

**Symptom.** A node was killed and restarted during a loss of the quorum. Its pipelines stayed `healthy`. After 62 s without a quorum,
the timeline showed an outage of "at least 879 ms".

**Cause.** Only a new assignment or a silent owner invalidated a task's sample. The restarted node answered, without tasks, and no
assignment could commit. The timeline knew that a loss had preceded an event, but not how long it was.

**Fix.** A task that is missing from a later report of the node that last reported it is `unreachable`. During a loss, samples from before it no longer
count, because a large fleet replaces them only after minutes. The loss is an event with its duration, which the failures of the next 10 s carry too.

**Rejected.** Adding the loss to `outage_ms`: a node may have failed at its end, and a standby may have run the task throughout, so that is no lower bound.
For the same reason the health is `unknown`, not `stalled`: a claimant has no status until its assignment commits.

**On a node that restores the quorum.** Such a node is connected before its second check, so it saw no loss, and showed an outage of 40 s as exactly 604 ms
(14 of 30 seeds; the test had one seed). An independent model tester traced it. A silence that began within 2 s of the viewer's start now makes the outage a lower bound (0 of 100 seeds).

**Tests.** `TestOutageAcrossALostQuorumIsNotUnderstated`, `quorum_loss_test.go` in `health`, `TestDashboardShowsTheDurationOfAQuorumLoss`.
