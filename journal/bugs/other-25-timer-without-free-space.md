# OTHER-25 (open): a failover loses the time that a timer spent on disks without free space

- **Found by** an independent model tester of the core, by reading. A developer reproduced it in the simulator.
- **Symptom.** A timer is late by the whole time for which its log had no free space, if the owner fails before space has
  returned for 10 s. It is neither lost nor early.
- **Cause.** `logIdleTime` appends only while all three disks have more than 16 KiB free. Backlogs and repairs leave 1/16 of a disk,
  and a task moves away from a single full disk. So it takes a loss of capacity, with no other node to move to.
- **Why it is open.** Each record of elapsed time stays until the log is trimmed, which a stalled consumer prevents. In the store's
  reserve, such records would finally take the space of the cursors that free the disk, and turn a late timer into a deadlock.
  A fix needs a replicated value that is overwritten in place. None was attempted.
- **Tests.** `TestFailoverKeepsTimerProgressOnDisksWithoutFreeSpace` is an expected failure.
  `TestFailoverKeepsTimerProgressOnDisksWithLittleFreeSpace` passes with 32 KiB free.

## Independent review

An independent model reviewer did not accept this as inherent. The owner knows the elapsed time. Sketch of a fix: each replica keeps it in one preallocated
record for each log, which a write replaces, and a failover takes the highest value.
