# Inserting a stage after a per-node stage diverted outputs to the dead letters

- **Found by:** an independent model tester of per-node stages.
- **Symptom:** on real processes, four insertions under load turned 9 of 36,777 messages into dead letters, although all nodes were in range.
- **Cause:** the node inferred at the commit whether the handler had named its reader, by comparing the output's one route with the router's readers.
  An update between the step and its commit changed those, so a plain `emit` was uploaded under the name of a stage that no longer read it. After a crash, every such output got a name.
- **Fix:** the step logs `is_addressed` with the output.
- **Test:** `TestStageIsInsertedAfterABusyPerNodeStage`.
