# HANG-54: one absent source stopped a stateful task at its next change of owner

**Found by** an independent model tester of the operator's tools.

**Symptom.** A pinned source was off. When the stateful stage after it moved, its replay waited for that source, and so did all other sources' messages.

**Cause.** Only an owner serves a log, and the source had none.

**Fix.** Its [log-only owner](loss-12-unplaced-log.md) serves the inputs.

**Cost.** The replay waits for that owner, about 10 s after the source's node has failed.

**Test.** `TestReplayReadsTheLogOfAnUnplacedSource` in the simulator.
