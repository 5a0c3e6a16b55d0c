# HANG-60: a voter with a lost disk is replaced minutes late (open)

**Found by** `TestPromisesHoldUnderRandomFaults` with seed 31744, alone among 2,000.

**Cause.** `voterKeeper.reviewVoters` computes the time of each voter's attempt once, from its rank and the backoff of that
moment. The backoff follows the measured round trips, and was large during the faults. After 67 s no voter had tried, and the attempts of four were due at 100 s to 8 minutes.

**Wrong guess.** The retention of absent voters (HANG-5) is not involved: every voter saw that the configuration was outdated.
Logging the keeper's state hid the bug, because the simulator draws faults at log events.

**Fix to try.** Store the start of the wait, and compare it with the current backoff at each review.

**Test.** `TestVoterWithALostDiskIsReplacedAfterLongRoundTrips`, an expected failure.
