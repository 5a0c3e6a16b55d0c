# A consumer that first subscribed during an update lost the later results

- **Found by:** an independent model tester of the documented limits.
- **Symptom:** it subscribed during the start check of the new code, and got 0 of the next 20 results.
- **Cause:** the API listed the consumers seconds before the commit.
- **Fix:** that of [the offline consumer](loss-7-offline-consumer.md). The old tasks report only after the commit, and after the
  new tasks have their logs. A later consumer subscribes there by itself.
- **Stale views:** a task refuses a new consumer whose node has missed the update. A client that stops at the end still follows a
  layout that arrives before its subscription is confirmed.
- **Cost:** such a consumer retries until its node has the update.
- **Test:** `TestOfflineConsumerIsInheritedAcrossUpdates`, `TestNodeThatMissedAnUpdateRegistersNoNewConsumer`,
  `TestConsumerThatStopsAtTheEndSubscribesToTheGroupsOfAnEarlierUpdate`.

**Gap.** A developer followed the lead that a node with the old layout can still subscribe. The refusal used the owner's view, so a removed
task's standby that had missed the update and took over without a quorum accepted the consumer after the report. The task's log now has the
version of its last report (`TestOwnerThatMissedAnUpdateRegistersNoNewConsumer`).
