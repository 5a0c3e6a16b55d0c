# HANG-71: one zone got the majority of a task's witnesses

**Found by** an independent model tester of the core. With zones of 5, 2 and 2 nodes, or of 2, 5 and 6 after a short outage of the first,
the loss of the largest zone kept the quorum but stopped every task.

**Cause.** Zones were only a cost in the choice of witnesses, and a cluster of up to 11 nodes used all of them. A full set from a time
when a zone was away stayed until two members were stale. The fix of OTHER-1 had covered only the voters.

**Fix.** A zone gets at most half of a set, which shrinks to as few as five if only that achieves it. An owner replaces a set that would
not survive a zone's loss as soon as another one would.

**Cost.** With three to five nodes outside the largest zone, a task has five to nine witnesses, and tolerates fewer unrelated absences.

**Tests.** `TestUnequalZonesGetTheMostWitnessesThatSurviveAZoneLoss`, `TestReturningZoneGetsWitnessesAgain`.
