# HANG-55: while a pinned task's node was off, no other node could be drained

**Found by** an independent model tester of the operator's tools.

**Symptom.** The drain of a new, empty node timed out.

**Cause.** A drain waits for every task whose replicas are unknown, and only an owner reports them.

**Fix.** The task's [log-only owner](loss-12-unplaced-log.md) reports its replicas, and moves them off a draining node.

**Cost.** A drain still waits while a task's log cannot be opened at all, because the node may have its last copy.

**Test.** `TestLogOfUnplacedTaskLeavesDrainingNode` in the simulator.
