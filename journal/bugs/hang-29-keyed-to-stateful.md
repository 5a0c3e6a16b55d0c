# An update from keyed to stateful code could not be reverted

- **Found by:** an independent model tester of live changes.
- **Symptom:** after the revert, some partitions demanded keyed code and others stateful code.
- **Cause:** only partitions with state stopped. The others ran the new code, and so gained state of the other kind.
- **Fix:** the start check reports the kind of the new code, and an update that changes it in either direction is refused for more
  than one partition. A new task runs no step before its moved entries, so no task has both kinds.
- **Cost:** the update is also refused if no partition has state yet.
- **Test:** `TestUpdatesThatWouldStallThePipelineAreRefused`.

**Gap.** An independent model tester of this fix updated three keyed partitions to one stateful partition with a random initial state.
The refusal tested only the new parallelism, and [the initial checkpoint](hang-27-false-divergence.md) preceded the moved entries, so the
task had both kinds of state. Now the old parallelism counts too, and that checkpoint waits for the moved state
(`TestRescaleToStatefulCodeWithARandomInitialStateCanBeReverted`). A predecessor of protocol version 2 does not mark the end of its
state, so the messages that it forwards can precede that checkpoint.

**Second gap.** `--skip-start-check`, or a detour through stateless code, bypassed the refusal.

- **Fix:** each task of a stage with several partitions logs the kind of its code, passes it on in a rescale, and stops at the other kind
  even without state. The start check also refuses code that a stopped partition's state rules out.
- **Rejected:** remembering the kind across stateless code, which would stop stages that no longer have any state.
- **Remains:** a partition whose log lacks the kind runs the other code: after a detour with `--skip-start-check`, or if it never ran the earlier code.
- **Cost:** one record per task. `--skip-start-check` no longer changes the kind of a stage without state; rename it instead.
- **Test:** `TestRevertFromStatefulToKeyedCodeResumesEveryPartition`, `TestRevertFromKeyedToStatefulCodeResumesEveryPartition`.
- **Sources:** a tester of this fix found that a rescaled source passed on no kind (`TestRescaledSourcePassesOnItsCodeKind`). Only the first
  marker of each predecessor now counts, because a failover repeats it.
