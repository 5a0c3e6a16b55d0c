# LOSS-12: the log of a task without an eligible node was never repaired

**Found by** an independent model tester of the documented limits.

**Symptom.** The only node with a stage's label left. Its two followers lost their disks 15 s apart, with a quorum throughout. No task was
reported as under-replicated, and 0 of 100 acknowledged messages remained.

**Cause.** Only an owner replaces replicas and witnesses, and the scheduler left the task with its absent owner.

**Fix.** When no node can run a task whose owner has ended or has been Down for 7 s, the scheduler assigns it with `IsLogOnly`. That
owner repairs the log, replaces witnesses and serves committed outputs. It launches no code and reserves nothing. The task is `unplaced`
until any node, that owner included, can run it. This covers labels, handlers and capacity. A task with a failed owner is reported as
under-replicated. Without a quorum, a follower claims the log in the same role, makes the former owner a follower when that returns, and yields to it.

**Wrong guess.** The first version dropped the lost node's name from the reason, which an existing test caught. The record now keeps it.

**Cost.** Two fields in the task record, from protocol 3. A pinned task whose node is away for more than 7 s replays when it returns,
and cannot continue in a minority beyond that time, like any other task that the majority has reassigned. A node claims a task once per
outage of the quorum, so after its second such absence in one outage the task waits for the quorum.

**Tests.** `internal/testing/simulator/unplaced_test.go`.
