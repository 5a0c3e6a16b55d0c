# WRONG-22: a recreated pipeline gave a false `SPOOL_LOST`

**Found by** an independent model tester of the spool.

**Symptom.** A camera with `--min-spooled` was told that its disk was lost.

**Cause.** The producers were removed with the spool of the deleted pipeline or stage.

**Fix.** Their positions are kept by name. A new run that appends continues its count; a running or repeating one gets
`NOT_FOUND`.

**Rejected and failed attempts.** Accepting any count up to the old one, and starting at zero, would hide rollbacks until the new
count had passed it.

**Cost.** One small record for each named producer of a deleted stage. Spool format 2.

**Test.** `TestSpooledCountOfADeletedPipelineIsNoLoss`.
