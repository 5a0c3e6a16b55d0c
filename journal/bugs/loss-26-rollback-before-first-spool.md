# LOSS-26: a rollback to a copy without a spool was silent

**Found by** an independent model tester of the spool.

**Symptom.** Fifty spooled messages were lost, and `spool list` stayed empty.

**Cause.** Disk marks were verified only for the runs that had written a spool on the restored disk.

**Fix.** Each node records the last run that has verified its disk, and verifies the marks since then at every start.

**Rejected and failed attempts.** Asking every source task for the producer `spool:NODE` would cost thousands of requests for each
start, and miss messages that were never uploaded.

**Cost.** About 30 datagrams for each start. A rolled-back node reports a possible loss even if it never spooled, because it
cannot know. Spool format 2.

**Test.** `TestRollbackToBeforeTheFirstSpooledMessageIsReported`.
