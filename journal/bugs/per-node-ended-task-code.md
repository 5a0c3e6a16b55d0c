# An ended per-node task lost the code that must replay its steps

- **Found by:** an independent model tester of per-node stages.
- **Symptom:** a task that had ended at a drain, or by its constraints, could not resume after an update of its artifact. On real processes, it was `failed` with `DATA_UNAVAILABLE` 12 minutes later.
- **Cause:** only running tasks retained their artifacts and secrets. The cluster keeps no replaced code of a per-node stage, so the last copy was collected after ten minutes.
- **Fix:** every task with a definition retains them, unless its node was revoked.
- **Test:** `TestEndedPerNodeTaskKeepsTheCodeThatMustReplayItsSteps`.
