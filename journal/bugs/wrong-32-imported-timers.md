# After an import into another parallelism, canceled timers of a stateless stage expired

- **Found by:** an independent model tester of histories.
- **Symptom:** 7 of 12 timers that were named after their keys expired after their cancellation.
- **Cause:** the import selected the partition by the number of the old one, and a rescale by the name.
- **Fix:** a timer that can be named after a key follows that key.
- **Failed attempt:** moving every timer by its name gave one partition the periodic timers of all. An independent model reviewer found that.
- **Cost:** none. It needs the new client.
- **Test:** `TestImportMovesOnlyTimersThatAreNamedAfterAKey`.
