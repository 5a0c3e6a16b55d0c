# WRONG-34: a refused repetition had stored messages in other partitions

**Found by** a model tester, by reading. A model developer reproduced it.

**Symptom.** A second `publish --producer camera` with other keys failed with `PRODUCER_MISMATCH`, and advised `--append`. That stored its lines twice.

**Cause.** Each partition sent new messages as soon as its own repetition was complete.

**Fix.** New messages wait for all partitions. A true repetition has at most one window of new messages before its last stored one, because the
interrupted run had them in flight together. Go therefore withholds one window, for at most 5 s, and Python one batch. Beyond that they send, and a later
mismatch says that messages may be stored.

**Rejected.** Failing at a full window: goroutines may repeat their partitions in another interleaving. Waiting without a timeout: the caller may wait for `done`.

**Not a bug.** After an interrupted run without append, `stored_count` is the true number of stored messages, and the manual says that it is no index.

**Cost.** Up to 5 s of delay for the new messages of a slow repetition.

**Test.** `TestRefusedRepetitionStoresNothing`, `TestIncompleteRepetitionDoesNotBlockOtherPartitions`, `test_incomplete_repetition_stores_nothing`, and
"refused repetition stores nothing" in `TestClients`.
