# Failure detection

## Problem

Detection is the largest part of a failover. A dead node and a 300 ms fade look the same for 300 ms, so the work is
to add as little as possible to that, with false verdicts under 0.5% of fades. The starting budget was 450 ms for
detection and 40 ms for agreement. The same defaults must work at 150 ms round trip with 600 ms fades.

## Options

Only the last was built. The figures for the others are arithmetic.

| Option | Start of a silence known to | End known to | Drawback |
| --- | --- | --- | --- |
| Each observer times out alone, heartbeat every 100 ms | 100 ms | 100 ms | The timeout must exceed 500 ms. |
| Staggered, numbered heartbeats; a decider merges reports | 25 ms | 25 ms | An observer that still hears the suspect says nothing, so two bad links evict it. |
| Staggered heartbeats; the decider also probes | 25 ms | 12 ms | About 80 probes a second per decider and suspect. |

Sequence numbers turned out to be unnecessary. The silence began at most `1 + unreported observers` heartbeat
intervals after the latest heartbeat that any report names. Each dead observer therefore costs 25 ms.

Probing gave three more things with the same code. A decider that hears the suspect tells the others, so an eviction
needs bad links to all three. A reply from another incarnation is an immediate verdict. And one probe per node every
2 s (the audit) finds a node that no observer reports, including one that sends but cannot receive.

## Timeout against false verdicts

`go test ./internal/node/controlplane/detector -run Curve -v -curve-faults 600`: 60 simulated nodes, 15 voters, one seed, about 600
disconnections per row. Time is from the fault to the first verdict. Fades are a Poisson process, so two may overlap.
The simulator has no bandwidth limit, handshakes or CPU contention.

![False verdicts per fade against median detection time, for fixed and adaptive timeouts](../../docs/images/detection-curve.svg)

The plot shows the two tables below. Its left adaptive point is the run with 1,500 disconnections.

40 ms round trip plus up to 10 ms jitter each way, 1% loss, fades of 100-300 ms:

| Timeout, ms | p50, ms | p99, ms | False verdicts / fades | |
| --- | --- | --- | --- | --- |
| 250 | 313 | 342 | 483 / 2,363 | 20.44% |
| 275 | 323 | 356 | 389 / 2,326 | 16.72% |
| 300 | 343 | 367 | 144 / 2,276 | 6.33% |
| 315 | 357 | 380 | 36 / 2,339 | 1.54% |
| 330 | 373 | 396 | 12 / 2,316 | 0.52% |
| 350 | 393 | 414 | 3 / 2,291 | 0.13% |
| 400 | 442 | 472 | 1 / 2,348 | 0.04% |
| 500 | 542 | 563 | 0 / 2,354 | 0% |
| **Adaptive (default)** | **391** | **422** | 0 / 2,365 | 0% |
| The same, 1,500 disconnections | 390 | 419 | 4 / 5,934 | 0.07% |

150 ms round trip plus up to 50 ms jitter each way, 5% loss, fades of 100-600 ms:

| Timeout, ms | p50, ms | p99, ms | False verdicts / fades | |
| --- | --- | --- | --- | --- |
| 500 | 697 | 769 | 1,037 / 4,886 | 21.22% |
| 600 | 744 | 829 | 527 / 5,113 | 10.31% |
| 650 | 787 | 891 | 181 / 5,139 | 3.52% |
| 700 | 833 | 970 | 30 / 5,184 | 0.58% |
| 800 | 934 | 1,066 | 12 / 5,191 | 0.23% |
| **Adaptive (default)** | **1,019** | **1,139** | 5 / 5,477 | 0.09% |

The default is at the knee: 18 ms less would use up the whole allowance of false verdicts. With nine real processes
on loopback, three `kill -9` were detected after 353, 341 and 360 ms.

## Adaptation

The timeout is the longer of two values.

- **Baseline:** the longer of 300 ms and four round trips, plus three times the measured jitter, plus enough probe
  intervals to outlast the measured loss. The 300 ms floor is a prior, chosen with the customer's radio in mind. The
  timeout never adapts below it, so a perfect network is not detected faster.
- **Learned:** 1.1 times the longest usual silence that ended. Deciders learn it, not observers: they see many more
  silences, and measure exactly the quantity that is compared with the timeout. They keep probing after a verdict, or
  they would never see a silence longer than the timeout. Other nodes get the value from probes.

Three rules keep outages out of the estimate: a silence beyond twice the timeout is ignored, silences that end
together count once, and the nodes with the very longest silences are disregarded. With 600 ms fades on the 40 ms
radio, which the baseline does not predict, there were false verdicts in the first two minutes and none in the 289
fades of the next five; the longest timeout was then 690 ms.

Those rules let an episode through. In one `field_peak` run, nodes stalled while the cluster started, verdicts then took up to
690 ms, and the median failover rose from about 680 to 736 ms. The likely cause is that a sample counted until 128 others had
followed it. The learned value is now also at most 1.2 times the longest of the last 40 silences. With 1.1, the simulated
field radio had 4 false verdicts in 773 fades, which failed its test.

## A timeout that could not fall

That limit did nothing where it was needed. Only a suspected silence is a sample, and a suspicion needed half the timeout. With a timeout
above about 650 ms, no fade qualified, so the 40 samples never came, and the value stayed for ten minutes. Those voters' probes also entered
a moving average at all others.

The suspicion now needs half the baseline, and a node takes the median of the voters' values. In the simulated fleet, the timeout stayed
at 885 ms after an episode of stalls, and now returns to under 400. Three of nine voters raised the others to 568 ms, and now not at all.

## Nodes that lack CPU time

After a power cut on a saturated host, heartbeats were late, and each false verdict added a failover and repairs to the load. The tasks
ended on five of twelve masts, whose links then could not drain the backlog: `quorum_loss` (seed 507) and `field_small` (seed 2) missed
their delivery deadlines on a host that also ran other tests. Learning from silences comes too late, and ignores the longest.

A node can measure its own stalls without any verdict. If two ticks within 10 s are 150 ms late, its learned timeout is at least five times
the second longest delay. A single pause changes nothing, and the median keeps a few slow voters from slowing the others.

| `quorum_loss`, 60 nodes on 6 cores, which is too few; seeds 507, 508, 509 | False failovers | Delivered by the deadline |
| --- | --- | --- |
| Before | 110, 42, 25 | no, no, no |
| With stalls (`98a20f2`) | 12, 7, 4 | **no**, yes, yes |

On 8 cores, seed 510 had 1 and 2 false failovers, and passed both times. True verdicts take longer during an overload. The failover p99
of these runs was 8.0, 9.6 and 12.3 s before, and 11.9, 4.5 and 3.6 s after. One overloaded node among idle voters is still evicted.

## Who may accuse

A proposal from the minority side of a partition cannot commit, but it may commit when the partition heals, and would
then fail over the healthy majority. So a decider needs recent replies from a majority of the voters. It also needs an
uninterrupted stream of reports up to the verdict, which covers a paused or fading decider without further logic.

Wrong guess: that a majority at the moment of the verdict is enough. With a 400 ms partition, a healthy node of the
majority got a verdict: at the heal, the voters' replies can arrive just before the suspect's. The majority must now
have been heard for a fifth of the timeout. A normal verdict does not wait for this, because the check starts at half
the timeout.

## Limits

- A node that fails with all four observers, or before its first heartbeat, takes up to about 4 s.
- A node that its deciders reach but its task's neighbors do not is not detected.
- Without a quorum there are no verdicts. Owners then replace followers by the follower timeout alone.
