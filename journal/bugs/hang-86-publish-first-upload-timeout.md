# HANG-86: `publish` timed out during its first upload on a slow link

**Found by** an independent model tester of the clients, on real processes.

**Symptom.** At 500 kbit/s, 8 messages of 150 KiB to 8 partitions got no acknowledgement within the default `--timeout` of 20 s, and the command failed.

**Cause.** Only acknowledgements counted as progress. The partitions upload at once and share the link, so their first messages all complete late.

**Fix.** The producer measures how fast the transport reads each batch. Bytes that are sent for the first time, over a second after their batch's start, move
`Producer.EstimateTransferEndTime` to eight times that duration ahead, and the timeout counts from there. Repeated uploads do not count, so a pipeline that refuses them still ends the command.
With 12 such messages on real processes, the command failed after 22 s before, and succeeded after 127 s now.

**Failed attempt.** Three times the duration, one for each further transfer. One message of 1 MB, whose upload takes 17 s, was stored just as the command gave up after 110 s. It now succeeds, in one run after 128 s.

**Rejected.** No limit after a slow upload. One fade would then make the command wait for ever for a cluster that is gone.

**Cost.** On a slow link, the command reports a stalled pipeline later. A client cannot see the replication, so one that takes longer than the estimate still times out.

**Test.** `TestPublishWaitsWhileItsFirstUploadProgresses`, `TestRepeatedUploadDoesNotAdvanceTheTransferEndTime`, `TestFastUploadHasNoTransferEndTime`.
