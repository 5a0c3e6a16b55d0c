# LOSS-27: a producer was not told of its damaged batch

**Found by** an independent model tester of the spool.

**Symptom.** A repetition with `--min-spooled` exited 0, and skipped 15 lost messages.

**Cause.** Only the newest position of a producer was compared.

**Fix.** A damaged batch marks its producer. Its owner is known from memory or, if it was unreadable at the start, from the gap in
the sequence numbers. A run with a count then gets `SPOOL_LOST` until one appends without a count; a repeating run always does.

**Rejected and failed attempts.** Failing every request whose count covers the gap would also fail the run that reopens, which
passes its count from its second request on.

**Cost.** 16 bytes of memory for each batch. Spool format 2.

**Test.** `TestProducerOfADamagedBatchIsToldOfItsLoss`.
