# An idle task skipped a revision's migration of its state

- **Found by:** an independent model tester of task code.
- **Symptom:** revision 2 converted units in `__setstate__`, and received no message. Revision 3 then restored the snapshot of
  revision 1.
- **Cause:** replaced code took a checkpoint only if it had run a step.
- **Fix:** code that has restored the snapshot of other code takes its own at once, so that a failover before the next update
  cannot skip it either. A revision that is replaced before it has started on a task is still not run there.
- **Cost:** a second checkpoint per update. Reverting an update of an idle task no longer returns to the earlier snapshot.
- **Test:** `TestIdleTaskPassesItsStateThroughEachRevision`.
