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
