# Adding a second final stage lost an offline consumer's results

- **Found by:** an independent model tester of histories.
- **Symptom:** it received 10 of 20 results.
- **Cause:** a new final stage inherited consumers only from the stages that it replaced.
- **Fix:** that of [the offline consumer](loss-7-offline-consumer.md).
- **Cost:** none beyond that fix.
- **Test:** `TestStageAddedBesideAnotherInheritsOnlyConsumersOfAllStages`.
