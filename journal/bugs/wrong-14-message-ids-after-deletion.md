# WRONG-14: message ids repeated after `producer delete`

**Found by** an independent model tester of the clients.

**Symptom.** Four stored messages had two ids.

**Cause.** An id consisted of the producer's name, sequence and hash, which all restart after a deletion.

**Fix.** After a deletion, ids end with an incarnation, the log index of that deletion. Each step logs it.

**Rejected.** Using the run id: a message that is sent again after a failover must keep its id.

**Cost.** A few bytes in each step of such a producer. It needs protocol version 3 on all nodes.

**What remains.** A JSON client that reuses a name after `ForgetProducer` and its eviction, with the same messages, gets the same
ids.

**Test.** `TestMessageIDsDifferAfterDeletion`.

## A late first message after an eviction

**Symptom.** Once 1,024 other producers had finished, a late copy of a finished producer's first request was stored again.

**Fix.** The task keeps the log index at which its newest evicted producer had finished, and refuses the first message of an unknown producer whose run id is
not above it. A producer that has not finished cannot have been evicted, so it reads a new id and repeats the request. A late copy has no one to repeat it.

**Rejected.** The index of the eviction itself: on a busy task, every id would have expired before its use.

**Cost.** On a task that has evicted a producer, each unnamed run, and each `Publish` without a producer, takes a refusal and one more commit for each partition.

**A request without `runId`** equals the first request of a new producer in everything but its name. Once the task has evicted a producer, it is refused
(`TestLateMessageWithoutRunIDIsNotStoredAgain`). That had to wait until the clients of `005bf5f`, which send none, were no longer served.

An independent model reviewer named two mitigations, and neither was built. Hashes of the evicted names would only move the limit. A run id that the gateway adds on receipt, as in
`publishAnonymously`, would miss every delay before the gateway.

**Test.** `TestLateMessageOfEvictedProducerIsNotStoredAgain`, `TestCheckpointKeepsEvictedRunIDs`, and "producers continue after an eviction" in `TestClients`.

**Regression.** An independent model tester found that `furrow publish` printed the routine refusal as a retry. The first mismatch of a partition is now resolved at once and silently.
