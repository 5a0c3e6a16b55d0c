# A drain never ended, because a log did not review its followers again

**Found by** an independent model tester, in the simulator: 5 of 30 seeds with a round trip of 200 ms and no fault. `bbb3013` had it in 1 of 30.

**Cause.** A review that ran while a manifest was not durable, as during a replacement of witnesses, took the log for under-replicated and kept its
followers. It relied on the end of a repair to request another review, but there was no repair. Probing the witnesses only after the candidate has answered widened the window.

**Fix.** A review that finds a preferred follower but may not remove a current one is repeated after 5 s.

**Test.** `TestReviewDuringAManifestWriteIsRepeated`.
