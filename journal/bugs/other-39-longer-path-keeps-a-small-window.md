# OTHER-39: a path that has become longer keeps a small window

**Status:** fixed. `bbb3013` has the same code.

**Found by** an independent model tester, in seed 79016 of `TestLargeMessagesOnTheTransportUnderRandomFaults` on `c356eb06`. The other 369 seeds that ran passed.
Seed 520457, one of 500 on `cd6b5da0`, also misses the deadline while its tasks still make progress. It passes with the fix, but was not traced.

**Symptom.** A fault had lowered the round trip to 4 ms for a moment. Afterwards, at 41 ms and 1% loss, an owner sent about 150 kB/s to one follower on a link of 5 MB/s.
Its messages were not delivered within the trial's minute. A node that roams from its peer's cell to a distant one sees the same change.

**Cause.** The path takes the added delay for a queue, and shrinks its window. `baseline.finishRound` replaces the least round trip after 1 s at `loadMinimum`, or 10 s at
`loadNearMinimum`, but each change of the load restarts that period. Here the window stays near its minimum, and a random loss takes it to the minimum for one round, about every second.

**Fix.** A second period spans both loads. After 10 s of it, the least round trip is replaced, but only if it has more than doubled: many senders behind one full link
also have such windows, and must not take their queue for distance. Applied to those two commits, the change makes both seeds pass, which fail without it.

**Test.** `TestWindowRecoversFromALongerPathDespiteRandomLoss`.
