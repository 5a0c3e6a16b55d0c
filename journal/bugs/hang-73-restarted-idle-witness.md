# HANG-73: an earlier restart of a witness stopped tasks when the quorum was lost

**Found by** an independent model tester of the core.

**Symptom.** A learner restarted, and the cluster was healthy. After the loss of five voters, three tasks were blocked although 6 of 11 witnesses replied.

**Cause.** A set of seven or more witnesses kept one restarted member for good, and such a member counts toward no bare majority.

**Fix.** A set is replaced once a member is up with another incarnation.

**Cost.** One consensus command per restart and owner that has the node as a witness.

**Test.** `TestWitnessThatRestartedWithAQuorumCompletesALaterBareMajority` in `replog`.
