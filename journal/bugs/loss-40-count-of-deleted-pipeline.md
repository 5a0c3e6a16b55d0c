# LOSS-40: the count of a deleted pipeline satisfied `--min-spooled` after a rollback

**Found by** a model tester, by reading. A model developer reproduced it.

**Symptom.** A producer had spooled five messages for a deleted pipeline, and three for its successor. A rollback lost the three, and `--min-spooled 3` succeeded.

**Cause.** The fix of [WRONG-22](wrong-22-recreated-target.md) took any count up to the old one for the old one.

**Fix.** Only the exact count continues. A lower one gets `NOT_FOUND`, with both explanations.

**Rejected.** `SPOOL_LOST` would be false for a program whose stored count lags. Refusing the exact count too would stop every camera at each recreation.

**Cost.** After a recreation, a program whose stored count lags must drop it once.

**What remains, and why.** If both counts are equal, the count proves nothing, and the rollback is that of [LOSS-29](loss-29-idle-vehicle.md).
The restored disk and the request are then the same, byte for byte, as those of a camera that has spooled nothing since the recreation, so a node can only accept both or
refuse both. Counts that continue across a recreation would differ, but a program uses its count as an index into its input.
`TestEqualCountOfADeletedPipelineDoesNotHideARollback` shows it, as an expected failure.

**Failed attempt.** A rollback needs a restart, so the count is certain if the running process has itself learned of the new pipeline. A second model developer built a loss report for the
other case, in which the disk already knew the pipeline at the start. That reported this rollback, and equally the intact disk of `TestSpooledCountOfADeletedPipelineIsNoLoss`:
a vehicle that sees a recreation, reboots, and then starts its camera. A recreation in the depot would raise a false report on each such vehicle, to find a loss that needs
both a restore within one absence and two equal counts.

**Test.** `TestCountOfADeletedPipelineDoesNotHideARollback`.
