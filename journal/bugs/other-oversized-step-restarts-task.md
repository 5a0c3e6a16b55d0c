# A step that does not fit on disk restarts its task

- **Found by:** the review of the journal, in disk-admission.md.
- **Symptom:** After 10 s without space, a task that had not failed lost its instance, and the step ran again.
- **Cause:** The checkpoint that would free space needs the state before the step, and the instance is past it.
- **Fix:** Stateless and keyed tasks have no snapshot, so they take the checkpoint while the step waits.
- **Remains:** A stateful task is still restarted. Its earlier state exists only as a replay, and the size of a step is unknown before it runs;
  the alternatives are a snapshot before every step, or a deadlock.
- **Tests:** `TestOversizedStepRestartsNoStatelessTask`; `TestOversizedStepRestartsNoStatefulTask` is an expected failure.
