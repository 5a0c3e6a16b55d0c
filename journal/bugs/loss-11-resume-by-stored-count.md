# LOSS-11: resuming by `stored_count` lost and repeated messages

**Found by** an independent model tester of the documented limits.

**Symptom.** A killed producer resumed its input at `stored_count`. With eight partitions, about 50 of 20,000 messages were
missing and as many repeated. With one, a batch that waited on a node out of range was stored twice.

**Cause.** The count was a sum over partitions that progress independently. And nothing kept a request of an ended run from
committing after the next run had read the count.

**Fix.** A named, appending producer in Go or Python sends a message only when all earlier ones of other partitions are stored. At
its start it reads a run id from each partition, which is a log index, makes the partitions refuse lower ids, and only then takes
the count. A late copy of that second call carries its old ids, so it ends no newer run. A run that is still alive takes a new id
and continues, so opening a producer only to read the count does no harm. The "N acknowledged" of a failed `furrow publish` is now
a prefix of the input.

**Rejected.** Reporting the lowest unstored index and skipping per partition: a camera appends new messages, which must not be
skipped, and telling the two cases apart needs the hash of every stored message.

**Cost.** An appending run needs one commit for each change of partition in its input: with interleaved keys, one message per
commit. `ProducerConfig.AllowGaps`, which `furrow publish` sets, and unnamed producers keep the former speed. Opening takes one
more commit. A checkpoint holds up to 4,096 fences.

**What remains.** After an interrupted run without append, or of an older client, the count is still a sum. Requests without a run
id are not fenced, and fences need protocol version 3 on all nodes.

**Test.** `TestAppendingProducerAlwaysHasAPrefixStored`, `test_interrupted_appending_run_stores_a_prefix`,
`TestLaterRunEndsEarlierRun`, and "appending run refuses late requests" in `TestClients`.

**Regression.** A model tester of the fix found that `furrow publish` kept an entry for each repeated message. Those now share
entries: `TestRepeatedMessagesShareEntries`.
