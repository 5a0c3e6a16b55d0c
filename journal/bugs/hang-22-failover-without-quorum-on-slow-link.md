# HANG-22: without a quorum, no task failed over at a round trip of 400 ms

**Found by** an independent model tester of the replicated log and its failover.

**Symptom.** No failover within 90 s, with both followers and most witnesses running.

**Cause.** A claim expired after a fixed 2 s, and the watcher gave its verdict one follower timeout later, which can be 5 s.

**Fix.** Each tick of the watcher extends its claim beyond the next tick, and an answer of the owner withdraws it. The watcher also
counts all answers since its previous tick, so a late timer on a fast link no longer restarts its count.

**Cost.** None.

**Test.** `TestTakeoverWithoutAQuorumOutlastsALongFollowerTimeout` in `replog`.
