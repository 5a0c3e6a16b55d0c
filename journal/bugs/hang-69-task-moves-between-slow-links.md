# HANG-69: a task that filled a slow link was moved again and again

**Found by** a model developer, in the simulator, with 500 kbit/s on all links.

**Symptom.** One message of 2 MB was not stored in 10 minutes. Its task moved 12 times.

**Cause.** The owner's own writes made it lag. Idle peers assume that they can send 384 KiB/s, so they voted it degraded, and the move discarded the step.

**Fix.** Once two owners of a task have been degraded within 10 minutes, its next owner and standby do not report a lag that their traffic explains.
They still report a slow disk, a slow processor and packet loss.

**Rejected.** Without the assumed rate, an idle fleet would never replace a slow node. A peer that learns its own rate helps only after most peers have been the owner.

**Cost.** Such a task still moves twice. If its third owner is slower than the other nodes, it stays there while it has a backlog, unless
[its link has just been faster](other-28-third-weak-owner.md). With both moves, 2 MB took 210 s on real processes at 500 kbit/s and 400 ms, and 4 to 7 minutes in ten simulated runs.

**Test.** `TestLargeMessageIsStoredWhenAllLinksAreSlow`.
