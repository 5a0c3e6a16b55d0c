# WRONG-21: `spool discard` deleted messages in flight

**Found by** an independent model tester of the spool.

**Symptom.** Discarded messages were delivered, a false loss followed, and 100 later messages were held.

**Cause.** Only the present session's batches counted as sent. A stalled stage ends each session, and keeps what it has received.

**Fix.** A discard spares every batch that any session has sent. A stalled upload stores that bound for later runs, and withdraws
it durably before it sends again.

**Rejected and failed attempts.** Sparing all batches of earlier runs made a discard useless after a reboot out of range. Storing
the bound only at the end of a session was not enough either: out of range, a session never ends.

**Cost.** One fsync when an upload resumes. Spool format 2.

**Test.** `TestDiscardSparesWhatAStalledTaskHasReceived`.

**Regression.** An independent model tester of this fix found that the bound was stored only at a later append, so after one
burst and a restart nothing was discarded. A timer of 3 s now stores it (`TestDiscardAfterARebootDeletesABurstThatWasNeverSent`).
