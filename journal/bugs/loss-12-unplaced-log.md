# LOSS-12: the log of a task without an eligible node was never repaired

**Found by** an independent model tester of the documented limits.

**Symptom.** The only node with a stage's label left. Its two followers lost their disks 15 s apart, with a quorum throughout. No task was
reported as under-replicated, and 0 of 100 acknowledged messages remained.

**Cause.** Only an owner replaces replicas and witnesses, and the scheduler left the task with its absent owner.

**Fix.** When no node can run a task whose owner has ended or has been Down for 7 s, the scheduler assigns it with `IsLogOnly`. That
owner repairs the log, replaces witnesses and serves committed outputs. It launches no code. The task is `unplaced`
until any node, that owner included, can run it. This covers labels, handlers and capacity. A task with a failed owner is reported as
under-replicated. Without a quorum, a follower claims the log in the same role, makes the former owner a follower when that returns, and yields to it.

**Wrong guess.** The first version dropped the lost node's name from the reason, which an existing test caught. The record now keeps it.

**Regressions**, found by an independent model tester of the fix. A waiting pipeline took the cpu of the returning node; the reservation now stays
on the former owner. Without a quorum, that owner could take its task back only once; see [repeated takeovers](repeated-takeover-without-quorum.md).

**Cost.** Two fields in the task record, from protocol 3. A pinned task whose node is away for more than 7 s replays when it returns,
and cannot continue in a minority beyond that time, like any other task that the majority has reassigned. Without a quorum, the ballots last for about
15 such absences; later ones get no log-only owner.

**Tests.** `internal/testing/simulator/unplaced_test.go`.
