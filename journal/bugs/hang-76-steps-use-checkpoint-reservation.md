# HANG-76: steps used the disk reservation of a checkpoint or a compaction

- **Found by** a model developer, in the simulator, from a lead about large keyed values.
- **Symptom.** A stateful task with a snapshot of 1 MB and 1 to 3.4 MB free stayed `blocked` for good, on 16 of 16 seeds, although its consumer
  had read everything. In 2 of 40 random keyed workloads, a task was `running` and made no progress.
- **Cause.** A log has one reservation. While that of a checkpoint or compaction was pending, the task no longer counted as blocked, so that work
  was no longer due at the grant. Small steps then used the reservation, without their quota or spare bytes, until no checkpoint fitted.
  A step that was too large released it instead, and the cycle repeated.
- **Fix.** A step uses such a reservation only within its quota, and if its spare bytes are free. A request that cannot fit releases only a reservation of its own kind.
- **Failed attempt.** Letting compaction continue at its grant ended only the second symptom.
- **The lead itself** is a limit of capacity. A step may store a value that leaves too little space to copy it, and the task then blocks. Refusing that
  step would block the same task one message earlier. In the 40 workloads, no task blocks with more garbage than the tolerated 1/32 of its state and 20 KB.
- **Cost.** None known.
- **Tests.** `TestStepsDoNotUseTheReservationOfACheckpoint`, and `TestStepLeavesTheReservationOfACheckpointUnlessItsSpareBytesAreFree` in `replog`.

**Same mistake.** Each large step left a few hundred bytes of its reservation. These covered the next small input, which then skipped the quota, so a
task with small inputs and large outputs filled the disk behind a slow consumer. Only a reservation that is at least half unused now admits a step
(`TestRemainderOfAReservationAdmitsNoStepBeyondTheQuota`). A temporary random test of such chains stalled on 46 of 90 seeds before this file's fixes and
that of HANG-77, on 1 of 90 without this last one, and on none of 250 with it.
