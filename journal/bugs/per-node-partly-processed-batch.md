# Damage to a partly processed batch lost its rest silently, or stopped the task

- **Found by:** an independent model tester of per-node stages, with seed 149 of 400 of the random trial.
- **Symptom:** the unprocessed messages of the batch were skipped without a report. If the next batch was damaged too, the task was `running` and took no input for ever.
- **Cause:** a batch that is unreadable at the start counts as one message, so any position in it seemed to be its end.
- **Fix:** such a batch has no known end. The task reads it, and reports the damage.
- **Test:** `TestDamageOfAPartlyProcessedBatchIsReported`.
