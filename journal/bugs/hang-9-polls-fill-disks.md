# HANG-9: polling an empty pipeline filled the disks

- **Found by:** an independent model tester of the clients.
- **Symptom:** 13,440 fetches left 18 of 23 MiB in use without one message, and blocked another pipeline.
- **Cause:** Each fetch confirmed the ownership with an empty record, which took 44 bytes on disk and counted as 0 toward a checkpoint.
- **Fix:** Reads and refusals confirm the ownership with an empty write that has a new version counter. Followers of every release reject it
  when fenced, and echo the counter otherwise. The empty records that remain, such as those of producer runs, make a checkpoint due.
- **Rejected:** Only counting the records. A failed task takes no checkpoint, and one unread dead letter prevents every trim.
- **Cost:** None; a confirmation takes one round trip, as before.
- **Same mistake:** Opening a producer needs its record. A long log on a full disk refuses that with `BACKPRESSURE` (`TestProducerRunsStopAppendingToAFullLog`).
- **Tests:** `TestPollingConsumerAppendsNoEntries`, `TestEmptyRecordsAreTrimmed`.
