# A forced recovery deleted the state of a per-node stage without a report

- **Found by** a model, by reading. A model developer reproduced it in the simulator.
- **Symptom:** the survivors lacked the update that had added the stage. When its node returned, it deleted the task's state and timers. Repeating the update, as the recovery advises, started an empty task.
- **Cause:** a node deleted every log whose stage was not in its view. For a removal, the operator has agreed to that with `--discard-state`.
- **Fix:** the stored definition has the last generation in which the stage existed. After a later one, only a retired stage of that name at that index proves a removal. Otherwise the node
  keeps the log and raises a report, which holds no outputs. The stage's return withdraws the report, and a discard deletes the log.
- **Limit:** the log names its readers by index, so it resumes only at its own. A deleted pipeline leaves no record, so a node that was absent during both a recovery and a deletion reports needlessly.
- **Tests:** those of undone stages in `per_node_recovery_test.go`.
