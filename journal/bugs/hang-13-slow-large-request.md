# HANG-13: a large message on a slow link was resent without end

**Found by** an independent model tester of the spool.

**Symptom.** At 800 kbit/s, a spooled message of 600 kB was stored, and then uploaded again and again.

**Cause.** The gateway's poll overtook the request, and the owner answered that it had none. The gateway resent it under a new id,
and so ignored each completion.

**Fix.** A request that a poll can overtake keeps its id. While the network has data queued for the owner, it is not resent until
it has had the time for 100 kbit/s.

**Cost.** On a busy link, a large request that was really lost is resent up to ten times later.

**Test.** `TestLargeMessageCrossesSlowLinkOnce`.

**Failed attempt.** The first test used the simulated transport, in which no poll overtook the request, and passed without the fix.
