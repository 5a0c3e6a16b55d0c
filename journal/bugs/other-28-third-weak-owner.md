# OTHER-28: a task's third owner with a weak link was never degraded

**Found by** an independent model tester of the core, as a regression of HANG-69.

**Symptom.** The uplinks of three successive owners fell from 20 Mbit/s to 600 kbit/s. The third kept the task, at a fifth of its throughput.

**Cause.** Two degraded owners counted as proof that the task fills any link, even after the next one had carried it without lag.

**Fix.** A node reports its lag again if, since the last degradation, it has sent without lag at twice its present rate, and at least at 128 KiB/s.

**Failed attempt.** Without that minimum, bursts on a uniformly slow network passed for a faster link. That changed two of ten simulated runs, and delayed their messages by 20 and 80 s.

**Cost.** None measured. A task that never sends that fast still stays on its third owner. With the tester's load, which is near the limit, the move took 14 s instead of 4 s.

**Test.** `TestEachOfThreeOwnersWithAWeakLinkIsDegraded`.
