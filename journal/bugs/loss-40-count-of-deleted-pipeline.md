# LOSS-40: the count of a deleted pipeline satisfied `--min-spooled` after a rollback

**Found by** a model tester, by reading. A model developer reproduced it.

**Symptom.** A producer had spooled five messages for a deleted pipeline, and three for its successor. A rollback lost the three, and `--min-spooled 3` succeeded.

**Cause.** The fix of [WRONG-22](wrong-22-recreated-target.md) took any count up to the old one for the old one.

**Fix.** Only the exact count continues. A lower one gets `NOT_FOUND`, with both explanations.

**Rejected.** `SPOOL_LOST` would be false for a program whose stored count lags. Refusing the exact count too would stop every camera at each recreation.

**Cost.** After a recreation, a program whose stored count lags must drop it once.

## Equal counts

If both counts are equal, the restored disk and the request are the same, byte for byte, as those of a camera that has spooled nothing since the recreation.

**Fix.** The client can name the pipeline of its count, which decides. A count without one continues only if this process was already a member when the
stage was created, because then no earlier run can have spooled for it. Otherwise it gets `NOT_FOUND`, and no loss is reported.

**Rejected.** Counts that continue across a recreation would differ, but a program uses its count as an index into its input. A loss report for the
undecidable case would be false on each vehicle that sees a recreation in the depot and reboots. Trusting any process that has itself learned of the new pipeline misses a copy from before the recreation.

**Cost.** After a recreation and a reboot, a program that stores no id must drop its count once. A source that was removed and added again keeps its pipeline's id,
so there the id does not help.

**Tests.** `TestCountOfADeletedPipelineDoesNotHideARollback`, `TestEqualCountOfADeletedPipelineDoesNotHideARollback`, `TestCountWithoutAnIDContinuesIfTheRunningNodeHasSeenTheRecreation`.
