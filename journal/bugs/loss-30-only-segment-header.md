# LOSS-30: one flipped bit in the only segment's header discarded the WAL

**Found by** an independent model tester of the disk.

**Symptom.** A node in its first run lost 500 spooled messages, and logged nothing.

**Cause.** A copy of a header counted only if an intact header had the same disk id, because a stored value could imitate a copy.
The first segment of a disk id has no such neighbor.

**Fix.** Without any intact header, the first copy counts. A disk id that replaces a corrupt one keeps its upper 32 bits, which
link its first segment to the earlier ones.

**Rejected and failed attempts.** Accepting any copy with the node's `Owner` was rejected, because a publisher can compute that.
The first test of the second case passed without the fix: it had damaged the last batch, which counts as a torn write.

**Cost.** Successive ids of one directory differ in 32 random bits instead of 64.

**Test.** `TestFirstHeaderOfADiskIDIsRecoveredFromItsCopy`.
