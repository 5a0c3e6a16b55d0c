# OTHER-29: after an import of snapshots into keyed code, the update to stateful code was refused

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** The status asked for stateful code, but that update failed with `INVALID_SPEC`, and advised discarding the state.
- **Cause.** The task still reported that its keyed code had started, which it had before the import.
- **Fix.** An import resets that report. The code sets it again if it can use the imported state.
- **Cost.** None.
- **Test.** `TestImportOfASnapshotResetsTheKeyedRevision`. The tester's script passes.
