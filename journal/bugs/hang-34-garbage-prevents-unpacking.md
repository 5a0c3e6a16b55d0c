# HANG-34: the WAL's garbage kept an artifact from being unpacked

- **Found by:** an independent model tester of the storage.
- **Symptom:** An artifact of 4 MiB was refused for ever, with 34 MiB free.
- **Cause:** The reservation counted files that held garbage as used, and started no compaction.
- **Fix:** The live bytes decide. The limit then falls as compaction proceeds, and unpacking waits for that. Up to 64 KiB are always granted.
- **Cost:** Such a task starts after a pass of compaction.
- **Tests:** `TestReservationWaitsForTheCompactionOfGarbage`, `TestSmallReservationFitsOnAFullDisk`.
