# OTHER-21: a node was degraded although all links were equally slow

**Found by** a model developer, who ran `TestNothingMovesWhenAllNodesAreEquallySlow` with other seeds: 5 of 16 failed on the last release.

**Cause.** Slow upstream links starved the later stages, whose nodes then lagged far less. They voted against the busy nodes,
citing the rates that they had reached before the fault.

**Fix.** A peer with loss or unusual lag of its own votes on a link or processor only while it sends three times as fast as the
reporting node. None of 24 seeds then degraded a node. One had a single move without a degradation, which was not traced. The
results for one faulty owner were unchanged in 24 runs.

**Test.** `TestImpairedPeerVotesOnlyWhileItSendsFast`.
