# LOSS-43: a consumer that reconnected after a forced recovery skipped results

**Found by** a model developer, by reading, as a variant of LOSS-42.

**Symptom.** The consumer had read 20 results on the discarded side. Its next stream started after them, and acknowledged the recovered task's other results of those numbers.

**Cause.** Requests identified a result only by its sequence number.

**Fix.** They also carry the highest epoch that the consumer has received. The task stores the first result of its cluster generation, and refuses an older epoch from there on with `CONFLICT`.

**Rejected.** Refusing every consumer that is older than the recovery: most have seen nothing that was lost.

**Failed attempt.** The first version compared each result with the previous one, whose epoch the writer has already overwritten. Its test passed
only because it had a failover. A run on real processes showed that.

**Cost.** One position for each output in the checkpoints of a recovered cluster.

**What remains.** Clients of earlier releases send no epoch. A consumer that was away during two recoveries is compared only with the second.

**Test.** `TestReconnectingConsumerDoesNotSkipRecoveredResults`.
