# LOSS-43: a consumer that reconnected after a forced recovery skipped results

**Found by** a model developer, by reading, as a variant of LOSS-42.

**Symptom.** The consumer had read 20 results on the discarded side. Its next stream started after them, and acknowledged the recovered task's other results of those numbers.

**Cause.** Requests identified a result only by its sequence number.

**Fix.** They also carry the highest epoch that the consumer has received. The task stores the first result of its cluster generation, and refuses an older epoch from there on with `CONFLICT`.

**Rejected.** Refusing every consumer that is older than the recovery: most have seen nothing that was lost.

**Failed attempt.** The first version compared each result with the previous one, whose epoch the writer has already overwritten. Its test passed
only because it had a failover. A run on real processes showed that.

**Cost.** One position for each output in the checkpoints of a recovered cluster.

**Variants.** An independent model tester skipped results across two recoveries, and with a Python fetch before an older acknowledgement. The task now keeps the start of every generation, and
Python sends the epoch of the acknowledged result (`TestResultStaysReplacedAfterASecondRecovery`, `test_acknowledgement_has_the_epoch_of_its_own_fetch`).

**Test.** `TestReconnectingConsumerDoesNotSkipRecoveredResults`.

## Clients that send no epoch

**Symptom.** On real processes, `furrow consume` of both releases skipped five results, and so did JSON acknowledgements.

**Fix.** The node takes the epoch from the `resultId`, or from the last result that it has sent on the stream. Without either, a request may not pass
the first result of a generation that the cursor has not passed, unless the consumer has subscribed at this owner, or has a cursor in a log that began in that generation.

**Cost.** Such a client can get a needless `CONFLICT` if its task changes its owner between its first recovered result and the acknowledgement of that.

**Regression.** An independent model tester got that `CONFLICT` in pipelines that were submitted after the recovery, and at a reconnection without any fault. Hence the two exceptions.
The second one at first needed no cursor, and the same tester then skipped ten results of a task whose recovered log was empty. Now, in a recovered cluster, a new consumer's
first `after_sequence` needs `received_epoch` until any result has been released.

**Variant.** That tester also acknowledged a discarded batch with the current Python client, which sent the epoch of a later fetch. The node now takes the lower of that
and the id's (`TestResultIDBoundsTheEpochOfACursor`).

**Variant.** A model developer reproduced in the simulator that the task of a repeated rescale accepted a discarded position: it had inherited the cursor,
which counted as proof of a subscription. The second exception no longer holds for a task that inherits consumers, so the cost above applies there.

**Refuted.** `Acknowledge` checks only the highest cursor of each task. That suffices: a fetch starts at the consumer's cursor, so a client that has a recovered result
has also received all recovered ones before it that are unacknowledged.

**The exceptions were unsafe too.** Once any run of a consumer had subscribed to the recovered task, a late request without an epoch equaled one of that run in every byte. They
existed for clients of `53e6b59` and `005bf5f`, which are no longer served. So they are gone, with the epoch of a stream's last result: a request without an epoch cannot move past the cursor
to or beyond the first result after a recovery. A JSON client that acknowledges with the `cursors` of `Fetch` notices nothing. Sequence numbers that jump at a recovery would also have told the
two apart, but the API promises that they count from 1.

**Tests.** `TestConsumerWithoutEpochsDoesNotSkipRecoveredResults`, `TestConsumerWithoutEpochsDoesNotSkipTheResultsOfARepeatedRescale`,
`TestDiscardedResultIsNotAcknowledgedWithoutItsIDAfterAnotherFetch`, `TestDiscardedPositionIsRefusedAfterAnotherRunOfTheConsumer`.
