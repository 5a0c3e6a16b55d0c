# HANG-58: a fleet that was short of CPU time lost half of its goodput

**Found by** a model developer, who ran `TestFleetThatIsShortOfCPUKeepsDelivering` with other seeds: one or two of 16 failed.

**Cause.** At the start of the overload, one node reported packet loss. The lower threshold for loss applies if a peer has no
unusual lag, but that looked only at its average over 6 s, which had not risen yet. The node was degraded, and moving its ten
tasks took the CPU time that the fleet lacked.

**Fix.** The peer's present lag counts too. The failing seed went from 53 to 84 results a second.

**Test.** `TestPacketLossCountsOnlyWhileThePeerHasNoPresentLag`.
