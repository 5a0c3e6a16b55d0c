# Three simulator tests that depended on their seed

The full test run found them. None was a regression: each also fails on other seeds of `005bf5f`, and a commit of this round
changed the simulator's random draws.

**`TestFailoverEntryNamesItsTasksAndTheWholeOutage`** (since `9a31333`; 17 of 25 seeds fail on `005bf5f`). A bug of the product.
The detection time ended at the assignment, but the recovery time began earlier, at the standby's claim. The timeline added both,
and overstated an outage by about 60 ms. The detection time now ends where the recovery begins, at no cost. The test is unchanged,
and passes on its seed and on 35 of 40. On the other five, its own measurement includes the wait for the assignment. Compared with
the time at which the standby runs the task, the report is within 30 ms on all 40.

**`TestCongestedDeliveryWaitsOnlyForOneRoundTrip`** (since `9a31333`; 3 of 25 fail on `005bf5f`). The test was wrong. Its limit
is one round trip per edge, but its link lost 1% of the packets, and each retransmission adds a round trip. It now measures without loss,
with the same limit and seed. It passes on 40 of 40 seeds, and fails on 20 of 20 if a waiting session requests no acknowledgement.

**`TestForgottenConsumerIsNamedAndRaisesTheDiskAlertBeforeItBlocks`** (since `2cdc59c`; 3 of 30 fail on `005bf5f`). The test was
wrong. Its forgotten consumer still ran and resubscribed every 2 s, and created its cursor again 21 ms after the deletion, which the
manual offers for unused consumers. The consumer now stops first. The assertions and the seed are the same. It passes on 40 of 40
seeds, and fails on 20 of 20 if the deletion has no effect.
