# A local cursor of dead letters filled the spool with results

- **Found by:** an independent model tester of per-node stages.
- **Symptom:** after one `consume --local --dead-letters`, the node retained every result until its task was blocked. `spool list` hid the cause, the suggested command deleted
  the other cursor, and after an update to `on_failure: stop` no command could read or delete it.
- **Cause:** results and dead letters share a spool, and only a fetch moved a cursor. The API looked for the stage in the present definition alone.
- **Fix:** the upload moves a cursor past batches that have nothing for it, an existing cursor stays accessible by its stage's name, and the cause has the whole command.
- **Tests:** `TestLocalConsumerOfDeadLettersRetainsNoResults`, `TestLocalCursorOutlivesTheUpdateThatEndsItsOutput`.
