# HANG-97: the chunks of two revisions keep either from being unpacked

**Found by** an independent model tester, on three real nodes with disks of 128 MiB. An update with `--skip-start-check` replaced a model of 29 MiB with
another. The task failed with `BACKPRESSURE`, and still did 75 s after a revert. In the simulator, the chunks are still there after 12 minutes.

**Cause.** Retired code is released only by a task that runs its current code, even a revision that never ran. That start needs the space of the retired chunks.
The submission compares only the new artifacts with the disk limit.

**Open.** An update could be refused if the old and new artifacts together fit no node, or an owner could release the revisions of which its log has no step.

**Test.** `TestRevertReleasesTheChunksThatKeepItsTaskFromStarting` is an expected failure.
