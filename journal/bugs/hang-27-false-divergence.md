# Correct tasks stopped as replay_diverged

- **Found by:** an independent model tester of task code.
- **Symptom:** a task stopped until an operator acted: after 12 s without its external store; when the recorded values of a replay
  exceeded its memory; and after a failover, if its initial state used `random`.
- **Cause:** four errors of a replay within 1.5 s counted as a divergence. The size of a replay batch counted only messages.
  Nothing logged the initial state.
- **Fix:** a replay that fails is repeated with backoff, without a limit, and the task is `failed` meanwhile. Recorded values
  count toward a batch. A task whose state factory has used `random` says so, and a complete checkpoint precedes its first step.
- **Failed attempt:** seeding the factory from the task's id. It passed the test, but would have overridden a program's own
  `random.seed`.
- **Cost:** a replay that always raises an error shows as `failed`, not `replay_diverged`.
- **Test:** `TestReplayIsRetriedUntilAnOutageEnds`, `TestRecordedValuesCountTowardTheSizeOfAReplayBatch`,
  `TestRandomInitialStateSurvivesAnEarlyFailover`, `TestPythonReportsARandomInitialState`.
