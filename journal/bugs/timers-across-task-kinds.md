# Keyed code could not cancel a timer of the stateless code before it

- **Found by:** an independent model tester of task code, from reading.
- **Symptom:** after an update between stateless and keyed code, a canceled timer of the empty key still expired.
- **Cause:** the two kinds log different names for that timer.
- **Fix:** a change of a timer without a key also cancels the pending one of the other kind. Timers of other keys remain separate,
  as each key has its own.
- **Cost:** none.
- **Test:** `TestTimerWithoutAKeyIsCanceledAcrossAnUpdateOfTheTaskKind`.
