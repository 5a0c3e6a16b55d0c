# HANG-85: a completed rescale that a forced recovery has undone cannot be repeated

**Found by** an independent model tester of LOSS-45's fix. It takes a recovery on nodes that all missed the rescale, and the return of the others.

**Symptom.** The old tasks are `data_unavailable`. The repetition is refused, or its new tasks never run. No result is wrong since the fix of LOSS-46.

**Cause.** The recovered state names the old tasks, whose logs the rescale has deleted, and lacks their successors.

**Not fixed.** The state of the stage exists only in the discarded generation, of which no service accepts anything (LOSS-17). No fix was attempted.

**Added stages.** An independent model tester of the operator's tools found the same for an undone addition of a stage, once its sender has trimmed. The repeated task starts with an empty log, and is `data_unavailable`
because its first inputs are gone. Starting it after that gap would silently drop those inputs' effects on its state and outputs, so it stays stopped.

**Tests.** `TestCompletedAndUndoneRescaleCanBeRepeated` and `TestUndoneAdditionOfAStageCanBeRepeatedAfterATrim` (expected failures).

## Independent review

An independent model reviewer did not accept this as inherent. The returning nodes still have the logs of the new tasks, and the operator can accept the gap of an added stage.

Sketch of a fix: keep the logs of a discarded generation until the operator deletes them, and let `state export` read one, so that an import restores the stage.
For an added stage, let an update with `--discard-state` start it after the gap.
