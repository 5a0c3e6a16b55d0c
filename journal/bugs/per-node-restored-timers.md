# A timer of a stale disk repeated its outputs after the hold had ended

- **Found by:** the random trial of per-node stages, on 1 of 200 and 1 of 400 seeds.
- **Symptom:** a restored timer expired after the operator had discarded the report, and its outputs were uploaded a second time.
- **Cause:** the hold ended when the earlier input was processed, whatever timers were pending.
- **Fix:** while a hold lasts, each task stores the end of its log. The outputs of a timer that was set up to there go into batches with `is_uncertain`. A later per-node stage
  passes that on to its outputs and timers, and the upload holds such batches. It marks all timers that such a stage has by then, which may hold too much.
- **Rejected:** extending the hold to the last timer, which can stop all uploads for a day.
- **Test:** `TestOutputsOfARestoredTimerAreHeldAfterTheReportIsDiscarded`. The trial's operator again discards reports while timers are pending.

## Timers that a restored timer sets

- **Found by** a model, by reading. In the simulator, a periodic timer delivered 2, 4, 6 and then 4 again.
- **Cause:** only the first expiry was marked, because a mark that is passed on would hold a periodic timer for ever.
- **Fix:** it is passed on, until the operator releases a spool with marked outputs. That is also how the hold of a repeating producer ends.
- **Rejected:** ending it after as many outputs as the collector has beyond the disk. That count includes the outputs of all messages, so a timer of one minute could be held for years.
  Ending it after the time that the lost history can have lasted, which needs a trusted clock.
- **A second bug,** found by an independent model tester: the mark was one index of the log, so it also covered the timers that new messages set meanwhile. The operator rightly
  released such an output, which ended the hold of a periodic timer that was still repeating: 2, 4, 6, the new output, and 6 again. The task now stores the index of each record that passes the mark on.
- **What remains:** after 16,384 such records without a release, one index replaces them, and again covers the timers that are pending then. A later per-node stage also has only one index.
- **Tests:** `TestOutputsOfARestoredPeriodicTimerAreHeldUntilARelease`, `TestTimerOfNewInputIsNotHeldWithARestoredPeriodicTimer`.

## Old state has no fix

Take a task that emits each key the first time that it sees it. A key that first came after the copy is in no state that still exists, and the node cannot compute one: the input
is gone too, and only the code knows what its outputs imply. New input with that key is therefore emitted again, from the restored state as from an empty one. The only
rule without a repetition holds all outputs for ever, which the operator has by keeping the report. `TestTaskContinuesFromTheRestoredStateAfterItsReportIsDiscarded` shows the effect.
An independent model tester agrees, given that only a task's outputs cross the radio. Uploading the state with them would remove the limit for uploaded outputs,
at the cost that such a stage exists to avoid; the workaround is that design. No repetition is uploaded before the operator has discarded a report.
