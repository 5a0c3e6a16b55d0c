# OTHER-38: a node was degraded for the lag that its own traffic caused

**Found by** an independent model tester, in the testbed and then in the simulator.

**Symptom.** Five equal nodes have 500 kbit/s, a round trip of 120 ms and 2% loss, and no fade or fault. With one message of 300 KiB in 25 s, the source's owner was degraded
twice in 46 s, and the source moved twice. The median latency of those messages was 99 s, and two missed the delivery deadline.

**Causes.** An idle peer voted because it assumed `minPeakRate`, 384 KiB/s, which it had never carried. The same assumption is what replaces a node with a slow link in a lightly
loaded fleet, so it could not simply be removed. And a burst displaces a fifth of the heartbeats on such a link, while a report of loss had no transfer rate at all.

**Fix.** A peer that has never sent three times the reported rate first measures its uplink with one padded echo (`rateProbe`), of at most 256 KiB and at doubling intervals.
A report has the highest rate of its episode, also with loss, and with what clients have sent: without that, real processes still had three degradations for five messages, and then none.
The probes took a tenth of the bytes of those short runs, so one that finds a narrow link now multiplies the interval by eight. The table precedes these two changes.

| In the simulator | Runs with a degraded node: the test's cluster, 100 seeds | The same links with a client, 240 s, 24 seeds |
| --- | --- | --- |
| When it was found | About half | |
| With a lane for each flow, without this fix | 4 | About 7 |
| The probe, and the mean rate of an episode with loss | 1 | 2 |
| **The probe, and its highest rate** | 1 | 0 |

The one run, seed 28, delivers all its messages in time. Its reports of loss have a third of the link's rate, which a peer has carried.

The probe alone failed the test's second seed, through a report of loss. The gray faults `slow_link` and `lossy_link` degrade the same nodes as before. Their latency p99 was 1.6 to 3.2 s before and after
with one faulty node, and with two lossy nodes 5 to 16 s before and 5 to 17 s after, on seven seeds.

**Test.** `TestLargeMessagesOnEqualNarrowLinksDegradeNoNode`.
