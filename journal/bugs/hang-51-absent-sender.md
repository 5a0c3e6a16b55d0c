# A change of a stage stopped all sources while one source's node was off

- **Found by:** an independent model tester of histories.
- **Symptom:** the update exited 0, and no message had a result until that node returned.
- **Cause:** new edges are read only after the end markers of all old ones, and a task without an owner sends none.
- **Fix:** [an owner that only keeps the log](loss-12-unplaced-log.md) sends them. If the sender has no owner, or its data is
  unavailable, the update is refused.
- **Cost:** that refusal takes 3 s.
- **Test:** `TestRescaleAfterASourceThatWasNeverPlacedIsRefused`.
