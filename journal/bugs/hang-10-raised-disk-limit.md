# HANG-10: raising `disk-limit` left no capacity

- **Found by:** an independent model tester of the storage.
- **Symptom:** After a restart with 32GiB instead of 1000MiB, the disks showed 537 of 537 MiB.
- **Cause:** The segment size follows the limit, but space was counted in files, so 567 files of 1 MiB counted as 64 MiB each.
- **Fix:** The WAL counts bytes. It keeps its previous segment size if the file system has no space for 16 files of the larger size;
  a limit far above the file system had the same effect.
- **Cost:** None.
- **Tests:** `TestRaisedLimitCountsOldFilesByTheirSize`, `TestLimitBeyondTheFileSystemKeepsItsCapacity`.
