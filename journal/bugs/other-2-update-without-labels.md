# OTHER-2: new code ran on a node without its labels

**Found by** an independent model tester of the control plane, who changed a stage's constraints while the only matching node was off.

**Cause.** The scheduler keeps an owner that it cannot replace, and the runner never compared its node with the constraints.

**Fix.** Such an owner lets replaced code take its checkpoint, and then runs no code. It keeps the log, and reports `unplaced` with
the missing labels. An update of `resources` still stops no running task.

**Test.** `TestOwnerWithoutTheLabelsOfAnUpdateRunsNoStep`.
