# Removing one stage and rescaling another deadlocked a fan-in

- **Found by:** an independent model tester of histories.
- **Symptom:** with a backlog at the removed stage, about 1,000 of 4,000 results arrived.
- **Cause:** the last stage read the new tasks only after all its closed edges, including that of the removed stage, whose backlog
  had to pass those new tasks.
- **Fix:** an edge that only replaces one from a rescaled stage waits for that one alone. Other cycles remain possible, as when
  the fan-in itself is rescaled. `FindDeadlock` searches the graph of waits, and the API refuses such an update.
- **Cost:** those updates must be divided, even without a backlog.
- **Test:** `TestRescaledSenderDoesNotWaitForARemovedStageBeforeIt`, `TestFindDeadlock`.
