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
