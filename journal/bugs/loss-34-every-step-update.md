# A failover after an update to every_step changed committed state

- **Found by:** an independent model tester of request histories.
- **Symptom:** a task with nondeterministic state was updated to `checkpoint: every_step` while idle, and then moved. It continued
  from another total.
- **Cause:** the update changed no code, so the task took no checkpoint. The next owner replayed the earlier steps without any
  check, because that update is also the remedy for a diverged task.
- **Fix:** the update causes a checkpoint at once. If the owner is lost before that, the replay is checked: a reported divergence
  is now logged, and only an update after it accepts another state.
- **Cost:** a task that diverges for the first time after such an update needs a second one, with `replays_revision`.
- **Test:** `TestUpdateToEveryStepSavesTheStateOfAnIdleTask`, `TestUpdateToEveryStepAcceptsOnlyAReportedDivergence`.
