# HANG-26: a restarted, overcommitted node ran none of its tasks

**Found by** an independent model tester of the control plane. An update raised the reservations of running tasks beyond their
nodes' capacity. After a restart no task ran, on idle nodes.

**Cause.** Each task of the ended incarnation was checked against the sum of all of them, so each waited for the others.

**Fix.** Such a task counts only the tasks of the node's current incarnation, planned ones included. Other tasks still count the
whole sum, so that they do not take a restarting node's capacity.

**Test.** `TestRestartedOvercommittedNodeRunsTheTasksThatFit`.
