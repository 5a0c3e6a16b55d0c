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
