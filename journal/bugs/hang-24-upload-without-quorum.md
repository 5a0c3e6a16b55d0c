# HANG-24: a vehicle that returned without a quorum stopped uploading

**Found by** an independent model tester of the spool.

**Symptom.** Its spool waited, while direct publishes to the same task succeeded.

**Cause.** The upload required membership. The vehicle learned that it was down, and could not rejoin.

**Fix.** It suffices that the present run has once been a member.

**Cost.** None.

**Test.** `TestVehicleThatReturnsWithoutAQuorumUploads`.
