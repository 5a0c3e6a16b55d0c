# LOSS-10: `consume` acknowledged results that were still in its pipe

**Found by** an independent model tester of the documented limits.

**Symptom.** In `consume | reader`, a reader that failed before its first read lost all 1,000 results, and `consume` exited 0.

**Cause.** At its exit the command acknowledged whatever an open pipe held, because a reader might wait for the exit before it
reads.

**Fix.** The command waits until the pipe is empty or closed, and acknowledges only what was read. It gives up on a reader that
reads nothing for an explicit `--timeout`, or for 5 s after a signal.

**Rejected and failed attempts.** Applying the default timeout of 20 s was rejected: a slow reader with a buffer of 8 KiB reads
nothing for longer, and would get its last results twice.

**Cost.** A parent that waits for the exit before it reads now blocks, as it already did above 64 KiB. Bytes that a reader reads
and drops cannot be known, and only Linux reports what a pipe holds.

**Test.** `TestStandardStreamsAndFiles/UnreadResultsAreNotAcknowledgedAtTheEnd`.

**Regression.** The reproducer of HANG-40 is such a parent, and hung. If the reader has read nothing 20 s after the last result,
the command now exits 1 without acknowledging (`TestStandardStreamsAndFiles/ParentMayReadAfterTheExit`).
