# SECURITY-5: a publish token could stop a source task

**Found by** an independent model tester of access control.

**Symptom.** A producer's name was forgotten, evicted, and used again through two nodes. The task reported a loss of data, and
stopped.

**Cause.** A gateway's memory of the acknowledged sequence was compared with a later producer of that name.

**Fix.** The gateway also remembers the producer's start index. Once producers may have been evicted, only an equal start index
proves a loss.

**Rejected.** Reporting no loss after the first eviction, which would have ended this check for most long-lived tasks.

**Cost.** A few bytes in each publish and reply. Once producers have been evicted, one whose messages were all lost, which takes three losses
or a forced recovery, looks evicted too. It gets `PRODUCER_MISMATCH`, and the task does not stop. So does one from before protocol 3 that lost any.

**Test.** `TestReuseOfEvictedNameIsNoDataLoss`.

**Failed attempt.** The start index was at first the run id, which a client can repeat. It is now the task's own log index. That
also lets a producer expose lost entries after a `producer delete`: `TestProducerExposesLostEntriesAfterADeletion`.
