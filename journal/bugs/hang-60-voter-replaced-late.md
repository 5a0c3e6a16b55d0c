# HANG-60: a voter with a lost disk is replaced minutes late

**Found by** `TestPromisesHoldUnderRandomFaults` with seed 31744, alone among 2,000.

**Cause.** `voterKeeper.reviewVoters` computed the time of each voter's attempt once, from its rank and the backoff of that
moment. The backoff follows the measured round trips, and was large during the faults. After 67 s no voter had tried, and the attempts of four were due at 100 s to 8 minutes.

**Wrong guess.** The retention of absent voters (HANG-5) is not involved: every voter saw that the configuration was outdated.
Logging the keeper's state hid the bug, because the simulator draws faults at log events.

**Fix.** The keeper stores the start of the wait, and compares it with the current backoff at each review. That alone was not enough, because the
timer of the review kept the backoff too: `Alarm.ResetTimeout` recomputed a timeout only while its own node was short of CPU. It now does
so at least once a second. These timers had the same mistake, and use it now: the poll that ends a scheduler's doubt about the quorum, the delay
of a duplicate verdict, resends of requests and joins, status queries, and in consensus the retransmissions, probes, handovers, searches for a
snapshot, and the wait before a recovery.

**Cost.** One timer event a second for each pending timeout above a second.

**Tests.** `TestVoterWithALostDiskIsReplacedAfterLongRoundTrips` and `TestSchedulingResumesAfterAQuorumLossWithLongRoundTrips` in `scheduler`,
and `TestConsensusResumesAfterLongRoundTrips`. The first replaces the trial of seed 31744, which any change of random draws turned into another run.
