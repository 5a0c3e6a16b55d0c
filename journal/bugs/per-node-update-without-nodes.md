# An update of a per-node stage was refused while all its nodes were absent

- **Found by:** an independent model tester of per-node stages.
- **Symptom:** `the new code cannot start: no node that is up has the labels ...`, although an absent node must block no update.
- **Cause:** the start check took the absence of a matching node for a failure of the code.
- **Fix:** for a per-node stage, only a node that answers can fail the check. Code that then cannot start fails the task when its node returns, and the task keeps its state.
- **Test:** `TestPerNodeStageIsUpdatedWhileAllItsNodesAreAbsent`.
