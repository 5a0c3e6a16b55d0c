# HANG-11: a capacity below the live bytes locked consumers out

- **Found by:** independent model testers of the storage and of field use.
- **Symptom:** After an artifact was unpacked, `disk-limit` was lowered or another program filled the disk, a consumer read no result.
- **Cause:** Replicas refused every entry above the capacity, also cursors. Unpacking and archives ignored the headroom.
- **Fix:** The store reports a reserve. It takes cursors and the entries before them, and small checkpoints, compactions and steps that free their input.
  A lowered limit yields to the live bytes plus about 1/16, and falls as they do. Artifacts must leave headroom.
- **Rejected:** Admitting only cursors: the backlog of an earlier stage needs steps. Refusing to start with the lower limit: the node would stay down in the field.
- **Failed attempt:** One uncommitted step could take the whole reserve, and the simulated reserve never ran out.
  `TestStatusReportsEntriesThatAFollowerCannotStore` failed. Now each write leaves half of it, and the simulated one is finite.
- **Cost:** A data directory exceeds a lowered limit until its backlog is read. `Batch.reserve_bytes` is new, and earlier releases ignore it.
- **Remains:** On a file system that another program has filled, a step above its share of the reserve (half a segment) still waits for space.
- **Tests:** `TestBacklogDrainsAfterTheCapacityFellBelowIt`, `TestLoweredLimitLeavesSpaceUntilTheBacklogHasDrained`,
  `TestReservationLeavesHeadroomAboveTheLiveBytes`, `TestArchiveLeavesTheHeadroomOfWorkingSets`.

An independent reviewer of this fix found a regression and a gap. After a restart, a stage could not unpack the artifact that it had been running, because a
spool had since filled the headroom. A reservation now needs only 1/32 of the capacity above records that date from the previous run, and none while a lowered limit yields.
Also, a slightly lowered limit did not yield, although large records left no free file. It now yields whenever less than 1/32 would be free. A threshold of 1/16 was rejected,
because keyed state reaches it under an unchanged limit. The first attempt still yielded there, because each start took a file: with fewer than five free files, a start now continues the last segment.
The cost is that a new artifact can also take that headroom after a restart, so publishers may wait until the backlog is read. The tests are in `internal/platform/wal/restart_capacity_test.go`.
