# WRONG-42: `pipeline delete` called a pipeline with timers or a failed message empty

**Found by** an independent model tester, on real nodes. The question said "no unread results, no waiting messages and no state" for a
stateless stage with two pending timers, and for a stage that an acknowledged message had stopped. `pipeline status` showed a backlog of 0 for the latter.

**Cause.** The command took stateless for empty. The backlog of a stage with inputs counted only what was still in the inbox, so it omitted the running batch,
and after a failure the whole failed one.

**Fix.** A task reports its number of timers. Its backlog is every input whose step is not logged, as it already was for a source.

**Tests.** `backlog_test.go` in `runner`, and `TestDeletionNamesItsLossesAndAppliesOnlyToTheConfirmedPipeline`.
