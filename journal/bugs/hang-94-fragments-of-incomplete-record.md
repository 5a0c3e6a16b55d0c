# HANG-94: the fragments of a step that a failover had cut short blocked its repetition

- **Found by** a model's reading of the [batch records](wrong-4-large-state-divergence.md), and reproduced in the simulator with one large step of a stateless task.
- **Symptom.** A failover cut short a step of 40% of the disk. The task then stayed `blocked`, because the step no longer fitted beside its own fragments.
- **Cause.** Only a checkpoint frees such fragments. Recovery counted only complete records, so the log seemed to have nothing to free.
- **Fix.** They count toward the bytes since the last checkpoint.
- **Cost.** Such a failover can cause an earlier checkpoint.
- **Test.** `TestFragmentsOfAnIncompleteStepDoNotBlockItsRepetition`.
