# HANG-53: a drained node stayed a witness, so a zone loss stopped every task

**Found by** an independent model tester that checked client histories under random faults.

**Symptom.** Of seven nodes in zones of 3, 2 and 2, one was drained and switched off. After the loss of the large zone, the quorum held, but "4 of 7 witnesses do not reply".

**Cause.** A set of seven or more witnesses tolerated one stale member, whatever the zones.

**Fix.** The set is replaced, and a drain waits for that, if the stale member decides whether a majority survives the loss of a zone.

**Cost.** One more witness replacement in such clusters. Replacing every stale member would double those of a large fleet.

**Test.** `TestStaleWitnessIsReplacedIfAZoneLossWouldLeaveNoMajority` in `placement`.
