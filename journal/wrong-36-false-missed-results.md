# A running consumer was told that it had missed results

- **Found by:** an independent model tester of connectors.
- **Symptom:** from the second rescale on, a consumer that had all 400 results was warned of 200 missed ones.
- **Cause:** a regression of [the report to late consumers](wrong-23-missed-after-rescale.md). The consumer subscribed to the new task before
  the old ones had reported it, and so counted as new.
- **Fix:** a task counts the results of deleted stages only once those reports are complete.
- **Rejected:** delaying the subscription until then, which would stop running consumers without a quorum.
- **Regression:** a tester of the fix showed that a consumer which first subscribed meanwhile was never told. Its count is now added afterwards.
- **Cost:** that consumer is told only at its next subscription, and not if an old task has reported it already.
- **Test:** `TestConsumerThatSubscribesBeforeItsInheritanceHasMissedNothing`.

## No warning for a consumer that first subscribed during an update

- **Found by** a model tester, by reading. In the simulator, it showed for 0.7 s after a second rescale.
- **Cause:** the new task could not tell yet, and the old one no longer counted the results of its own predecessors.
- **Fix:** the old task counts them until it has reported its consumers. The new one delays the first subscription of a consumer until the reports are complete, for at most 1.5 s.
- **Cost:** that delay, also for running consumers, on the first partition of a stage whose deleted predecessors had results.
- **What remains:** reports that take longer, as without a quorum, and an update that replaces the stage by one of another name before the old task has reported.
  In the first case `consumer list` shows the count afterwards. An unlimited delay would break the promise that consumers continue without a quorum.
- **Test:** `TestConsumerThatFirstSubscribesDuringARescaleIsToldOnce`, `TestConsumerSubscribesWhileItsInheritanceLacksAQuorum`.
  `TestNewConsumerIsToldWhileTheInheritanceLacksAQuorum` is an expected failure.
