# OTHER-6: `publish --spool` exited when its node was away for 20 s

**Found by** an independent model tester of the spool.

**Symptom.** It ended the camera's pipe, and named no producer for a repetition.

**Cause.** Every call had the default timeout.

**Fix.** After the first spooled message only an explicit `--timeout` applies. An error names the producer.

**Cost.** None.

**Test.** `TestSpoolingCommandOutlastsAnAbsenceOfItsNode`.
