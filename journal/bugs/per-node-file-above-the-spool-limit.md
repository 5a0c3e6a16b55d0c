# A file above the spool limit blocked a per-node pipeline for ever

- **Found by:** an independent model tester of per-node stages.
- **Symptom:** with `--disk-limit 64MiB`, a file of 21 MiB entered a spool of 16 MiB. The next stage had no space for its step, so all later files waited, also in range and after the file's removal.
- **Cause:** outputs ignore the spool limit, and a source had only the limit of a message. A producer would have got `SPOOL_FULL`.
- **Fix:** a per-node source refuses an input above the spool limit as a dead letter, and keeps the file. A file of 18 MiB had passed on that disk, so the default limit leaves enough space.
- **Limit:** with a spool limit above a quarter of the disk, such a step may still not fit. The status says so, and a higher `--disk-limit` resolves it.
- **Test:** `TestDirectorySourceRefusesAFileAboveTheSpoolLimit`.
