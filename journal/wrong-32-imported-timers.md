# After an import into another parallelism, canceled timers of a stateless stage expired

- **Found by:** an independent model tester of histories.
- **Symptom:** 7 of 12 timers that were named after their keys expired after their cancellation.
- **Cause:** the import selected the partition by the number of the old one, and a rescale by the name.
- **Fix:** both use package `repartition`.
- **Cost:** none. It needs the new client.
- **Test:** `TestImportMovesTimersWithoutAKeyAsARescaleDoes`.
