# OTHER-38 (open): a node is degraded for the loss that its own traffic causes

**Found by** an independent model tester, in the testbed and then in the simulator.

**Symptom.** Five equal nodes have 500 kbit/s, a round trip of 120 ms and 2% loss, and no fade or fault. With one message of 300 KiB in 25 s, the source's owner is degraded
twice in 46 s (`lag_ms=269 has_disk_lag=false transfer_rate=0`), and the source moves twice. The median latency of those messages is 99 s, and two miss the delivery deadline. The fleet also learns a
fade timeout of 873 ms. With fades of 1 to 3 s and one power loss, the failover took 70 s, and four messages missed the deadline. `bbb3013` delivered fewer messages in both runs.

**Cause,** by reading. A lag report with packet loss has no transfer rate (`judge.describeLag`), so peers cannot tell the overflow of the node's own queue from a bad radio.

**Sketch of a fix.** Report the transfer rate with the loss, and let a peer vote only if it has carried several times as much.

**That sketch is not enough.** In the test, none of the 39 reports has packet loss (at most 17% of the heartbeats are lost), and the saturated nodes report about
50 kB/s. Idle peers vote because they assume `minPeakRate`, 384 KiB/s, which they have never carried. `taskHistory` ends the moves only after two degraded
owners, as in the symptom. The same assumption is what replaces a node with a slow link in a lightly loaded fleet, so it cannot simply be removed: a peer needs a
measurement of its own link, such as a short burst before it votes.

**Test.** `TestLargeMessagesOnEqualNarrowLinksDegradeNoNode` is the expected failure.
