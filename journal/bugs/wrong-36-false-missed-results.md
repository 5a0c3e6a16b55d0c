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
- **Test:** `TestConsumerThatFirstSubscribesDuringARescaleIsToldOnce`, `TestConsumerSubscribesWhileItsInheritanceLacksAQuorum`.

## The same when a stage of another name takes over the results

- **Found by** an independent model tester, as counts that were too low in random histories. A model developer traced them in 320 simulated ones.
- **Symptom:** a consumer that first subscribed within 0.7 s of an update that appended or replaced a final stage was never told of the results of deleted stages.
- **Cause:** the old task counted only for a successor of the same name. Any other inherited the consumer, and so counted nothing either.
- **Fix:** one origin of each inheritance counts for its stage, and for the stages that inherit from that. The delay of a first subscription covers those counts too.
- **Variants:** the tester's script still failed in 3 of 27 histories on real processes, because tasks report at different times. A task now counts for each stage to which it has yet to
  report. The counting origin is a running stage, not a removed one of the same name. And the first partition, which counts, reports after the others.
- **Result:** wrong counts fell from 20 to 0 of the 160 histories with one update in progress, and from 30 to 4 of the 160 with two.
- **Cost:** an inheritance from several partitions takes another consensus round if deleted stages had results.
- **Test:** `TestConsumerThatFirstSubscribesDuringAReplacementIsToldOnce`, `TestTaskCountsForASuccessorToWhichItHasYetToReport`, `TestRunningOriginCountsInsteadOfARemovedOneOfTheSameName`,
  `TestFirstPartitionCountsUntilTheOthersHaveReported`, `TestNewConsumerIsToldWhileTheInheritanceLacksAQuorum`.

## Too low a count in Python

- **Cause:** the client kept the highest `missedCount` of any response. That sums only the partitions which answered, still exist and have no acknowledgement, so counts of different responses were never added.
- **Fix:** a response also has the count of each partition, and the client sums the highest of each, as the Go client does.
- **Test:** `test_missed_count_sums_the_partitions_of_all_responses`.

## What remains

- **A last report that takes over 1.5 s,** as without a quorum. `consumer list` shows the count afterwards. An unlimited delay would break the promise that consumers continue without a quorum.
  `TestNewConsumerIsToldWhileTheLastReportLacksAQuorum` is an expected failure.
- **Failed attempt:** the old task went on counting until it saw its report committed. That gave the warning without a quorum. But it cannot know whether the new task has seen the commit,
  so both counted in ordinary updates: 79 histories had a wrong count instead of 9 at that time, and `TestConsumerThatFirstSubscribesDuringARescaleIsToldOnce` got 20 for 10.
- **Updates that overlap, or several replaced stages.** The tasks answer at different times, and a report or the deletion of a stage may come between their answers.
  A count is then missing, or is included twice (3 of those 4). An exact count needs one snapshot of all tasks, which needs a quorum.

## Independent review

An independent model reviewer did not accept this as inherent. The new task knows that its inheritance is incomplete, and later knows the count, which `consumer list` shows. Only the consumer is not told.

Sketch of a fix:

- A reply to a subscription says `is_missed_count_partial` while the inheritance is incomplete, and the clients warn of that.
- When the reports are complete, the task sends the count on the open subscription. It stores whether the consumer has received it, because today the first acknowledgement ends the report.
- A count names the deleted task that it stands for, and clients sum by that name. Two tasks may then report the same results, so the old one can count until it is deleted,
  and overlapping updates need no common snapshot.

The sketch was checked against the code, but is not implemented. A count travels only in the reply to `OpenCursor`; the gateway, the API's `resultQueue` and the Go client each pass it on once.
So it needs a new message on an open subscription, a stored flag in the cursor, and counts by deleted task in the API and both clients, all behind protocol 4.
`is_missed_count_partial` alone would be a warning, which running consumers that have missed nothing would get too.

## The late warning

Half of that sketch is now implemented, so no stall loses the warning.

- **Fix:** a reply says when its count is partial, and the gateway then asks again every 5 s. A count that is added later is stored with the index of its record. Every reply repeats it
  until an acknowledgement has a cursor index of at least that, which only a client that has got such a reply can have. So a later run is told too, although the consumer has acknowledged results.
- **Cost:** one request every 5 s for each subscription to the counting partition, while the inheritance is incomplete. A stream's consumer is told once more in its next run.
- **Test:** `TestNewConsumerIsToldOnceTheLastReportHasAQuorum`.
- **Still open, and not inherent:** the warning waits for the update, and overlapping updates can give a wrong count. Counts by deleted task would fix the first and most of the second. They need the list of those tasks
  in each cursor, and the present rule beside them for protocol 3 and for the clients of `bbb3013`, which add all counts.
