# A timer of a stale disk repeated its outputs after the hold had ended

- **Found by:** the random trial of per-node stages, on 1 of 200 and 1 of 400 seeds.
- **Symptom:** a restored timer expired after the operator had discarded the report, and its outputs were uploaded a second time.
- **Cause:** the hold ended when the earlier input was processed, whatever timers were pending.
- **Fix:** while a hold lasts, each task stores the end of its log. The outputs of a timer that was set up to there go into batches with `is_uncertain`. A later per-node stage
  passes that on to its outputs and timers, and the upload holds such batches. It marks all timers that such a stage has by then, which may hold too much.
- **Rejected:** extending the hold to the last timer, which can stop all uploads for a day. Marking the timers that a marked timer sets, which would hold a periodic one for ever.
  So a timer that emits only at its second expiry can still repeat an output, as can any old state.
- **Test:** `TestOutputsOfARestoredTimerAreHeldAfterTheReportIsDiscarded`. The trial's operator again discards reports while timers are pending.
