# WRONG-39: other code under the revision of an undone update replayed its steps

**Found by** a model developer, by reading, and reproduced in the simulator.

**Symptom.** After a forced recovery, a different update got the number of the undone one, and its code replayed the steps. Only a divergence would have shown that.

**Cause.** A step identified its code by the revision alone.

**Fix.** From revision 2 on, a step that needs replay also has a checksum of its code. If the revision's code contradicts it, the task fails until an update brings
code with that checksum, or sets `replays_revision`.

**Cost.** 5 bytes in each such step. Steps of earlier releases are not checked.

**Tests.** `TestOtherCodeDoesNotReplayTheStepsOfAnUndoneUpdate`, `TestReplaysRevisionResumesTheStepsOfAnUndoneUpdate`.
