# A new task ran its start step and timers before the moved state had arrived

- **Found by:** two independent model testers, of live changes and of histories.
- **Symptom:** a source numbered its samples 7, 1, 8 across a rescale; 45 canceled timers expired.
- **Cause:** only edges were ordered. Timers and the start step preceded every input, including the moved state.
- **Fix:** an old task marks the end of its state, and a new task runs no step before it has all those markers. The marker is an
  end marker with the version at which the edge opened, which nodes of protocol version 2 store and ignore. A control input no
  longer counts as the first step, so a failover does not skip the start step.
- **Rejected:** waiting for the end of the old tasks would run their backlog before the start step. Taking the first forwarded
  message as the marker deadlocks if one old task has none.
- **Failed attempt:** with only the new order, `state.value = 0` in a start step would have reset the moved value. The Python SDK
  now takes an assignment without an earlier read as an initial value.
- **Cost:** the backlog waits for the state of the slowest old task. A start step now sees the moved state, and its writes last.
- **Test:** `TestNewTaskRunsNoTimerBeforeAllMovedState`, `TestStateOfStartStepsSurvivesImportAndRescale`.
- **Refuted lead:** a Go start step cannot reset moved entries. Only a `task.KeyedFunc` reaches entries, and that type has no `Start`
  method. Other code stops when entries arrive, before its start step.
