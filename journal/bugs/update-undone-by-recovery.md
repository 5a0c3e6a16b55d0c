# An update that a forced recovery undoes leaves a task waiting

**Found by** a model developer, by reading, and reproduced in the simulator. It takes followers that store a task's steps of a new revision
while no surviving view has received the update.

**Cause.** The log names a revision that the recovered pipeline lacks, so the owner waits for it. That is required: a step is replayed only
with the code that ran it, and only the operator still has that definition.

**Change.** The task's status says to repeat the update, after which it resumes with all its messages.

**Variants.** [A change of stages](loss-45-undone-change-of-stages.md), and [other code under the same revision](wrong-39-other-code-under-an-undone-revision.md).

**Test.** `TestTaskResumesWhenAnUndoneUpdateIsRepeated`.
