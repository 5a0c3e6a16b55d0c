# HANG-6: a keyed log took the whole disk

- **Found by:** an independent model tester of task code and state.
- **Symptom:** 11 MiB of keyed state filled 46 of 47 MiB, and the pipeline stopped. An idle task kept 30 MB after all of its state was deleted.
- **Cause:** A keyed log counted as empty at any size, so it exceeded its quota, was never blocked, and never compacted urgently.
  Only new steps earned the credit for compaction.
- **Fix:** Garbage decides. A log is compacted without credit above four times its state, and under disk pressure once its garbage exceeds
  the state or a quarter of the free space; until then it is not empty. Steps leave space to copy the largest value.
  A scan passes its own copies again only after a new step, so it always ends.
- **Failed attempt:** Every keyed step left 1/32 of the disk. `TestRandomWorkloadsDrainFullDisks` showed that this blocks steps which free
  space, so only a state that grows must leave the last 1/16.
- **Cost:** State that takes most of a disk is copied many times per byte of steps. It used to stop the pipeline.
- **Tests:** `TestKeyedLogIsCompactedBeforeItFillsTheDisk`, `TestIdleKeyedTaskFreesTheSpaceOfDeletedState`.
