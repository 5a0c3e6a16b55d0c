# A consumer that first subscribed to a removed stage during its deletion lost later results

- **Found by:** a model developer, whose simulated histories of changes left such a consumer without a cursor in the new tasks.
- **Symptom:** `consume --stage` or `Fetch` succeeded in the second before a removed stage was deleted. The stage was then added again, and
  another consumer acknowledged its result. The first got 0 of 1, in 4 of 4 runs on real processes.
- **Cause:** a task that had already queued its release still created cursors. Their [orphan records](loss-7-offline-consumer.md) followed the
  deletion of the stage, so an update in between inherited nothing. A subscription that found its task deleted also succeeded, without any cursor.
- **Fix:** a task refuses a new orphaned consumer with `UNAVAILABLE` while its release is uncommitted. The last task of a stage does not outlast
  that, so a consumer that all tasks accept is recorded before the deletion. `Fetch`, and a Go client with `StopAtEnd`, fail with `NOT_FOUND` if
  their outputs are deleted before they have subscribed. The client subscribes to the new tasks if there are any.
- **Rejected:** refusing for as long as the task is released. A new consumer could then never read the results that another partition still holds.
- **Cost:** the first subscription to a removed stage can be refused for about a second per partition, or until the quorum returns.
- **After a move:** a new owner accepted the consumer until its own check for the release had committed, while the previous owner's release was under way. In the
  simulator, a stage that was added again at once then lost that consumer. An owner that adopts an ended log whose outputs are all acknowledged now counts the task as released
  (`TestNewOwnerOfAReleasedTaskAcceptsOnlyAConsumerThatIsInherited`). Logging the release was rejected, because an owner of `bbb3013` does not log it.
- **Test:** `TestFirstFetchOfARemovedStageSucceedsOnlyIfTheConsumerIsInherited`, `TestFirstFetchOfARemovedStageReadsTheResultsOfItsUnreleasedPartition`,
  `TestConsumerThatStopsAtTheEndFailsIfItsStageIsDeletedBeforeItHasCursors`. On real processes, the same steps now end with `NOT_FOUND`.
