# HANG-93: `pipeline resume` stopped a task that waited for an undone change of stages

- **Found by** an independent model tester of the operator's tools, on real processes. The check that stopped the task is that of LOSS-45, and was never released.
- **Symptom.** After a forced recovery, health advised `furrow pipeline resume` for a failed task. That made another task `data_unavailable` for good, and repeating the undone update no longer helped.
- **Cause.** To restart failed tasks, `resume` submits the current definition as a new revision, which took the number of the undone one.
- **Fix.** It is refused with `CONFLICT` while a task reports that it waits for such a change. The message names the change.
- **Variant.** A task reports that only once it has read its log, so an independent model tester of the fix stopped it with a `resume` before its replicas had returned.
  After a forced recovery, a `resume` that would restart failed tasks now waits for the logs that are opening, and is refused while one is unavailable. `pipeline update` still restarts them.
- **Regression.** That refusal also kept a paused pipeline paused, for good if the log was lost. A further tester found it. Such a `resume` now only ends the pause.
  The command still printed that it had restarted the tasks, as it did before protocol 2. It now compares the revisions (`TestResumeReportsARestartOnlyWithANewRevision`).
- **Wrong advice.** The refusal advised an update with the latest file, which stops the task too if two changes were undone. It now says to repeat each in order.
- **Rejected.** Refusing while any task is `recovering`. Its replay may wait for the failed task.
- **Limit.** A `resume` while the task's code starts, or while it is unplaced or its owner does not answer, still stops it. An explicit update with other stages still stops it, as its status warns, and its state cannot be exported then.
- **Test.** `TestResumeDoesNotTakeTheRevisionOfAnUndoneChange`.
