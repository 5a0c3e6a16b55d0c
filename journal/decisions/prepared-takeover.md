# Prepared takeover

## Problem

In `field_peak` at `1d704c3`, the verdict came 387 ms after a loss and the first output 650 ms after it (p99 844). The median
phases ended at: consensus 476, notification 506, manifest 592, commit 616. The verdict must outwait a fade. The rest is ours.

Two faults had the same root. No task failed over without a control quorum. And a false verdict at the moment of a quorum loss
stopped a healthy task, because its standby had fenced it and then waited for an assignment that could not commit.

## Options

| Option | Outcome |
| --- | --- |
| Take over at the suspicion | Four of five fades cause one, so each task would move every 75 s. Not built. |
| Consensus grants the standby its next epoch in advance | A used or abandoned grant needs a new command, so every fade costs consensus, and only one failover works without a quorum. Not built. |
| One conditional manifest write, without a claim | One round, and nothing at a suspicion. But a partial write needs recovery, and the claimant does not learn the latest manifest. Not built. |
| Claim, and the owner resumes in a new epoch | The checked model. Epochs name entries, sessions and fragments, so all of them would have to survive the change, and commits wait for a round after each fade. Not built. |
| **Claim, and the owner raises only a ballot** | Chosen. Witnesses compare ballots; replicas and entries keep the epoch. No commit waits after a fade. |

Ranges have 100 ballots instead of the model's 1,024, so that the 32 bits of a cluster generation last.

It was built in two steps. The first ran everything on a claim, but committed only after the assignment had shown that the
witnesses were unchanged. The second removed that wait. For that, an owner closes its range at the old witnesses before it leaves
them, and a claimant bids for its assigned ballot. The first step's path is gone; it is the commit "Claim a log at the suspicion".

## Gains

`BenchmarkFailover/single`: 66 simulated nodes, about 250 failovers, with fades. Milliseconds.

| Change | p50 | p99 | Bytes sent |
| --- | --- | --- | --- |
| Before, one seed | 618 | 935 | |
| Claims | 557 | 878 | |
| The upstream replaces a suspected follower that owns its reader | 533 | 735 | +1.8% for both |
| The same code, four seeds | 528-535 | 769, 911, 1,000, 1,151 | 5,278 MB |
| Commit without the assignment, the same seeds | 523-534 | 700, 712, 775, 828 | 5,308 MB |

The single p99 of 735 was luck: with 250 samples, the p99 is the third slowest. I expected the last step to lower the median. It did
not, because consensus had ended before the commit in the usual case. It removes the slow rounds of consensus from the tail.

On real processes: `field_half`, seed 9203, medians of three runs that alternated with `53e6b59`. None had a violation, and the last two rows no false failover.

| Commit | p50 | p99 (range) | Catch-up p99 | Repair p99 | Amplification | RSS, MiB | CPU, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `53e6b59`, two series | 644; 643 | 851; 881 (821-929) | 2,655; 2,802 | 3,689; 3,735 | 3.74 | 58 | 1,655; 1,711 |
| `370af7f`, with the early replacement | 546 | 820 (819-849) | 2,957 | 4,572 | 3.81 | 72 | 2,094 |
| `1fd072c`, without it | 597 | 827 (805-902) | 2,942 | 4,400 | 3.78 | 72 | 2,155 |

So the early replacement gains 50 ms of the median on hosts with spare CPU, and is not the cause of the higher CPU time and RSS. Those
include every other change since `53e6b59`. It deserves another attempt once nodes are cheaper.

## Cost: an owner cannot leave witnesses that it cannot reach

Let one side of a partition have the voters and the owner, and the other the witnesses and the standby. At most one side may continue,
and neither can tell a partition from a loss. Before, the voters' side did. Now the witnesses' side does.

`BenchmarkMassOutage`: tasks that run 20 s after a random share of 66 nodes has lost power, mean of eight trials.

| Nodes lost | 13% | 30% | 40% | 50% |
| --- | --- | --- | --- | --- |
| Commit after the assignment | 99.9% | 95.9% | 79.8% | 52.7% |
| Commit on the claim | 99.8% | 93.3% | 71.8% | 43.3% |

So very large random outages are worse, although failover without a quorum helps in some of them. We accept that: from 30%, most
pipelines have a stopped task either way, while a loss of voters alone now stops nothing. A promise from both followers could replace
the old witnesses. It would help only the owners that need no new follower, and those continue anyway.

No claim succeeds between the closing of a range and the commit of the next witnesses. A node therefore starts no replacement while it
has no path to a quorum.

## Cost: an early replacement is work caused by lateness

On hosts that were 95 to 100% busy, `field_half` changed followers 30,298 times with the replacement at a suspicion, and 12,562 times without.
The failover p99 was 12.2 and 4.8 s. `field_small` with nearly saturated masts showed the same: 2.9 and 1.4 s, although its median fell from 681 to 593 ms.
`370af7f` therefore replaced a suspect only without a pending repair or lag. That was not enough: `field_peak` still changed followers 45,249 times for
137 losses, because every fade costs each upstream task two changes and a repair. It had 42 false failovers, on hosts that were 77 to 93% busy.
The guards come before the median, so the next commit that touched `follower_selector.go` removed the early replacement.

## Without a quorum

Voters reach no verdict then, and all of them may be gone. Each replica polls its owner instead, but only while its node has no path to a
quorum, so this costs nothing otherwise. It claims only while most witnesses answer its probes. Without that condition, a drone out of
range would use up its ballots, and disturb every log that it follows on its return.

An idle subscription has no timer, and nobody knows all subscribers. So they ask a witness twice a second, which passes the question
to the owner in its manifest. Successive claimants expect the same epoch, so locations are ordered by ballot.

## What the checks found

- The random trials of `replog` add competing claims, frozen views and an upgrade on the way. Seed 6,843 of the first 6,000 served a wrong
  entry as committed. Claimant 101 had outbid claimant 102 and committed. Then 102 fenced one of its replicas, took the commit index, and applied
  it to its own manifest. Before, a replica that accepted a fence knew nothing of any later owner. It now omits a commit index
  from a higher ballot. Forbidding a claimant to outbid was my first idea; the old owner can cause the same.
- In 3 of about 1,400 whole-node seeds, an owner never returned from its event loop. Two of its readers' owners were suspected, and it
  replaced each by the other. A working follower is now replaced only by a node that is not suspected.
- On real processes, `field_half` had 3 to 10 false failovers. A witness received an owner's manifest before the bid for its ballot, and
  rejected that bid. The owner took its own fence for a successor's. The random trials allow an owner to end, so they did not notice.
- Those trials first ran no replica's watcher at all, because their nodes lacked the stage's handler. A directed test showed that.
- A review found two effects of takeovers on other layers. Locations were ordered by an owner's first ballot, so without a quorum, readers stayed
  with a claimant that the owner had outbid. A lookup now returns the latest ballot. And a claimant could run [released code](replay-across-updates.md).
- Eleven defects are planted in `test/defects`: those of the model that have a counterpart here, and those of the ballots. Discarding the replies
  of restarted witnesses is no longer needed for safety, since a claimant counts on no evidence. It only repeats a useless claim early.

## Not built

Direct acknowledgements. The estimate is 8 ms of the median and 38 ms of the p99, for one more round in each follower replacement.
