# LOSS-29: the rollback of a vehicle that had been idle in range was silent

**Found by** an independent model tester of the documented limits.

**Symptom.** Ten messages, spooled out of range, vanished with a restore and without a report.

**Cause.** Disk marks advanced only with writes, so the observers had nothing that the copy lacked.

**Fix.** A connected node advances its mark every 5 s if it has a spool, and otherwise every minute.

**Rejected and failed attempts.** No fix exists for a vehicle that is in range for less than that after the copy: no other party
has any knowledge that distinguishes the copy from the original.

**Cost.** For each mark, one small fsync on the node and on each of five observers.

**Test.** `TestRollbackOfAVehicleThatWasIdleInRangeIsReported`.
