# A pipeline was healthy while a per-node stage could not run on its input's node

- **Found by:** an independent model tester of per-node stages.
- **Symptom:** with artifacts for another architecture, the input waited in the node's spool for ever, and the status listed no task.
- **Cause:** a node reported only tasks whose definition it had adopted.
- **Fix:** a stage with input and no definition is `unplaced`, and stalls its pipeline.
- **Test:** `TestPerNodeInputThatNoTaskCanProcessStallsItsPipeline`.
