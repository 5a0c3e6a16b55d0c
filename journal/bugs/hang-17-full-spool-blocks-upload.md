# HANG-17: a full spool blocked its own upload

- **Found by:** an independent model tester of the spool.
- **Symptom:** A vehicle that stored the log of the source uploaded 0 of 65 messages of 1 MiB, with 10 MiB free.
- **Cause:** Spools grow beyond the level at which backlogs stop, and a source could not exceed its quota with a large step, which was assumed to free nothing.
- **Fix:** A step for which a spool waits frees its input, like that of a later stage. A spool leaves the space that its largest message needs in a chain.
- **Same mistake:** A full spool also blocked the sources of other pipelines (`TestRandomWorkloadsDrainFullDisks`). An empty source now takes
  any step that leaves the last 1/16 of the disk.
- **Cost:** A spool with messages above 1/34 of the disk is full earlier.
- **Test:** `TestFullSpoolIsUploadedToALogOnItsDisk`.
