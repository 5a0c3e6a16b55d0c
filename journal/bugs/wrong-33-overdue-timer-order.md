# An import or a rescale reordered overdue timers

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** after a pause, `close` expired before the earlier `open`.
- **Cause:** timers moved in the order of their names, and all overdue ones with no remaining time.
- **Fix:** they move in the order of their deadlines, and each gets one nanosecond more than the previous one.
- **Failed attempt:** that alone passed only in the simulator. A real clock advanced by more than those nanoseconds while the queue
  was filled in the order of names.
- **Cost:** none. A file of an earlier release does not hold that order.
- **Test:** `TestOverdueTimersKeepTheirOrderInAnImportAndARescale`, `TestTimerQueueKeepsTheOrderOfCloseDeadlines`.
