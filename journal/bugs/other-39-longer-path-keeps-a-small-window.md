# OTHER-39: a path that has become longer keeps a small window

**Status:** open. `bbb3013` has the same code.

**Found by** an independent model tester, in seed 79016 of `TestLargeMessagesOnTheTransportUnderRandomFaults` on `c356eb06`. The other 369 seeds that ran passed.
Seed 520457, one of 500 on `cd6b5da0`, also misses the deadline while its tasks still make progress. It passes with the sketch below, but was not traced.

**Symptom.** A fault had lowered the round trip to 4 ms for a moment. Afterwards, at 41 ms and 1% loss, an owner sent about 150 kB/s to one follower on a link of 5 MB/s.
Its messages were not delivered within the trial's minute. A node that roams from its peer's cell to a distant one sees the same change.

**Cause.** The path takes the added delay for a queue, and shrinks its window. `baseline.finishRound` replaces the least round trip after 1 s at `loadMinimum`, or 10 s at
`loadNearMinimum`, but each change of the load restarts that period. Here the window stays near its minimum, and a random loss takes it to the minimum for one round, about every second.

**Sketch of a fix.** Keep a second period that spans both loads, and replace the least round trip after 10 s of it. With that, the seed, the test below, and the tests of `congestion` and `transport` pass.
It was not merged, because many senders behind one full link also have such windows, and would take more of their queue for distance. Run `narrowband` and `overload` first.

**Test.** `TestWindowRecoversFromALongerPathDespiteRandomLoss`, an expected failure.
