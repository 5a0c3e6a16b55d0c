# OTHER-27: a node that returns from a partition is degraded for its outage

**Found by** `TestPromisesHoldUnderOperationsAndPartitions` in CI. A move to the node that had just been isolated was refused, because it was degraded.

**Cause.** The monitor discards its lag when a sample finds the node down. On a fast network, the node learns that and joins again
between two samples. It then reported the outage as lag: 934 ms on average, 0.6 s after its join. It took no work for 15 s.

**Fix.** The monitor also discards the lag when the node's join count changes.

**Wrong guess.** That this explains every such verdict. In 26 isolations on a loaded machine, one node was degraded this way, and
one for a lag of 379 ms that had no known cause but the load. So the audit also had to [allow for a degraded target](../decisions/changed-tests.md).
Seven outages in the fleet simulator did not show the bug.

**Test.** `TestRejoinedNodeIsNotDegradedForItsOutage`.
