# Two kinds of failing message used no attempt

- **Found by:** an independent model tester of task code.
- **Symptom:** with `on_failure: dead_letter`, a task never got past a message that ended its process while it was read, or that
  made the snapshot of `checkpoint: every_step` fail.
- **Cause:** every failed write of a request counted as an exit between messages, and every failed snapshot as an error of the
  instance.
- **Fix:** the node checks for a closed socket before it writes, and charges a later failure to the first step. The snapshot of a
  step counts as a part of that step.
- **Cost:** one system call per request.
- **Test:** `TestExitWhileReadingAStepIsAttributedToIt`, `TestFailedSnapshotOfAStepUsesAnAttempt`.
