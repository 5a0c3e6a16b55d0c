# LOSS-15: `node drain` released the last copies of an artifact

**Found by** an independent model tester of the documented limits.

**Symptom.** Three nodes were drained and stopped in turn. The task then failed, because no node had its 40 MB of code.

**Cause.** The drain checked logs, voters, witnesses and spools, but no artifacts.

**Fix.** A draining node reports whether it has a referenced archive, retired code included, that three other holders have not
confirmed. The drain waits for that.

**Rejected and failed attempts.** The stored list of holders is up to 250 ms old, so the report chooses them anew.

**Cost.** A drain lasts until the archives are copied. A node of 005bf5f reports nothing.

**Test.** `TestDrainingHolderIsNeededUntilThreeOthersHaveItsArtifact`, `TestDrainWaitsForTheArtifactsOfItsNode`.
