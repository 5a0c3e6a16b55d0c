# HANG-33: an import filled the disks

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** An import that did not fit left 152 kB of 49 MB free, and other pipelines stopped.
- **Cause:** Its pages were admitted as checkpoints, which need no headroom because they free space.
- **Fix:** Pages count against the log's quota, like steps. Only a first page that deletes an earlier import is exempt.
- **Cost:** An import stops where a backlog does, at 3/5 of an empty disk.
- **Test:** `TestImportThatDoesNotFitLeavesSpaceToOtherPipelines`.
