# HANG-35: a node that restarted on a full file system was not degraded

- **Found by:** an independent model tester of the storage.
- **Symptom:** The node was `up` with 0 free bytes, and its tasks were blocked while four nodes were empty.
- **Cause:** The lost capacity was measured from the highest one that the process had seen.
- **Fix:** It is measured from what `disk-limit` and the size of the file system allow.
- **Cost:** A node that first starts on a file system that other programs have nearly filled is degraded too.
- **Tests:** `TestDiskThatOtherProgramsFilledBeforeTheStartLags`, `TestMaxCapacityIgnoresOtherPrograms`.
