# OTHER-24: a late batch of an earlier run failed a spool producer

**Found by** a model tester, by reading. A model developer reproduced it.

**Symptom.** A killed run's request was spooled after the next run had read its count. That run failed with `PRODUCER_MISMATCH`.

**Wrong guess.** The lead suspected a loss or a duplicate. The running hash prevents both.

**Cause.** Requests named no run.

**Fix.** A run has a random id, and the node accepts messages only from the id that last read the count. A refused run that is alive reads again and retries.
The ids stay in memory, because no request outlives the node's process.

**Cost.** About 30 bytes of memory for each name, up to 65,536.

**Test.** `TestSpoolRefusesALateBatchOfAnEarlierRun`, and "spool continues after another run has read its count" in `TestClients`.
