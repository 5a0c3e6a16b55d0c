# HANG-85: a completed rescale that a forced recovery has undone cannot be repeated

**Found by** an independent model tester of LOSS-45's fix. It takes a recovery on nodes that all missed the rescale, and the return of the others.

**Symptom.** The old tasks are `data_unavailable`. The repetition is refused, or its new tasks never run. No result is wrong since the fix of LOSS-46.

**Cause.** The recovered state names the old tasks, whose logs the rescale has deleted, and lacks their successors.

**Not fixed.** The state of the stage exists only in the discarded generation, of which no service accepts anything (LOSS-17). No fix was attempted.

**Added stages.** An independent model tester of the operator's tools found the same for an undone addition of a stage, once its sender has trimmed. The repeated task starts with an empty log, and is `data_unavailable`
because its first inputs are gone. Starting it after that gap would silently drop those inputs' effects on its state and outputs, so it stays stopped.

**Tests.** `TestCompletedAndUndoneRescaleCanBeRepeated` and `TestUndoneAdditionOfAStageCanBeRepeatedAfterATrim` (expected failures).
