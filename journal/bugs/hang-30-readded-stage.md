# Adding a stage again halted its healthy removed tasks

- **Found by:** an independent model tester of live changes.
- **Symptom:** 26 of 210 results; the removed stateful task had been given the new keyed code.
- **Cause:** every update, and `resume`, replaced the code of all removed stages of the same name.
- **Fix:** the update names the removed stages that keep their code: all but those with a failed or unplaced task.
- **Cost:** protocol version 3.
- **Test:** `TestAddingAStageAgainKeepsTheCodeOfItsHealthyRemovedTasks`.
