# LOSS-45: another update after an undone change of stages stranded or misrouted messages

**Found by** a model developer, by reading, and reproduced in the simulator. It takes followers that store a task's switch of the layout while no surviving view
has received the update, which real processes allow only in a race.

**Symptom.** A forced recovery undid a rescale to three partitions, and the next update selected two. Six acknowledged messages never arrived, and all tasks were
`running`. With more partitions, keys reached the wrong ones.

**Cause.** The log names its readers by stage index and partition, and the next update reuses the revision and the indexes.

**Fix.** Each switch logs the index, name and parallelism of the task's readers. After a forced recovery, a task whose pipeline contradicts them stops as
`data_unavailable`, and delivers nothing more to other tasks. While it waits for the update, its status names those readers. It also reports the kind of its code,
without which the API refuses to repeat the rescale or removal of its stage.

**Rejected.** Refusing the other update in the API: tasks read their logs up to 20 s after the recovery, and a lost one never does. Skipping revision numbers:
the repetition could then not resume the task. Delaying the whole takeover until the update: the repetition needs the task's consumers.

**Failed attempt.** Logging only the current readers missed the first of two undone rescales.

**Cost.** About 15 bytes for each reader in each switch and checkpoint of a changed pipeline. The wrong update ends the pipeline for good. A new task whose
node has that update before its sender's can receive misrouted messages until the sender stops. Switches that an earlier release has logged are not checked.

**Tests.** `TestTaskStopsWhenAnotherUpdateReplacesAnUndoneRescale`, `TestTaskChecksEachOfTwoUndoneRescales`, `TestTaskResumesWhenAnUndoneRescaleIsRepeated`.
