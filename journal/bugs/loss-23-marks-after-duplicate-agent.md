# LOSS-23: after a duplicate agent, an intact disk counted as rolled back

**Found by** an independent model tester of the replicated log and its failover.

**Symptom.** A copy of a node started and exited. When a task later lost its other two replicas, it stayed `data_unavailable` beside the original's intact disk.

**Cause.** Observers ordered incarnations by their first mark, so the duplicate looked like a successor that the disk had lost.

**Fix.** Observers order incarnations by their latest mark. An unknown incarnation proves no rollback if any observer has a later
mark of the one before it.

**Not changed.** An old card that is booted while the right one is out is a rollback, and the right one then lacks that run's writes. Both count as one loss.

**Cost.** None.

**Test.** `TestOutlivedDuplicateAgentIsNoRollback` in `diskmark`.
