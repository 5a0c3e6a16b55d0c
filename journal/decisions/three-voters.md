# Two rollbacks in a cluster of three or four nodes

## Problem

A quorum with restarted voters is enlarged so that it shares an intact voter with every earlier quorum. That needs earlier
quorums of at least three. Three voters committed on two, so two rollbacks erased a decision, however many voters were asked.

`TestFourLiveNodesSurviveTwoRollbacks` failed in 2 of its 24 cases. In one, an accepted pipeline never delivered again, and
in the other, a failover stayed in phase `fencing`. Random trials had found the cause once in 100,000 seeds.

## Options

| Option | Result |
| --- | --- |
| Skip 100 task epochs after two restarts (commit 9822748) | Only clusters that began with it keep it, to replay their logs. It covered neither witness changes nor submissions. |
| Delay each effect until three views have the decision | Not built. Submissions already did that, and were lost all the same: recovery does not read views, so the voters reused the instance and a learner diverged. |
| Replicas refuse a reissued epoch | Not built. It detects one symptom, and only if both owners write to one replica. |
| Disk marks | Not built. They miss the last second, and restore nothing. |
| Every quorum has three voters, and four nodes all vote | Chosen. The existing proofs then apply unchanged. |

Three of three could never replace a lost voter. No rule is both exact and live here: two voters cannot tell a lost third
from an isolated one. They therefore continue after 7 s of silence, when the promises count the third as a loss. A probe
counts towards that time only if the second voter answers it; otherwise a voter's own isolation would relax its quorum.

## Costs

Times are virtual, on the field radio.

- Four nodes acknowledge again 570 to 650 ms after the loss of an owner (8 seeds).
- Three nodes deliver again 8.3 s after one is lost and a new one starts at the same moment.
- Four nodes that lose two for good always need a forced recovery. Before, they needed none if one of the two was the learner.
- One failed link would stop two of three coordinators, so consensus now uses the relay.
- `INSUFFICIENT_REPLICAS` came from a task's next owner, and took 8.1 s instead of 3. The gateway now reports it by itself.
- A verdict about the third voter commits when that voter returns, which then rejoins within 60 ms. A submission in that
  time was refused (1 of 6,000 trials of 3 to 5 nodes), so submissions now count the voters that answer, not the view's members.

The trials have a new fault, which isolates one node and rolls two others back to the start of the isolation. Outside the
promises, 120 runs with a 12 s absence and two rollbacks within 2 s of its end lost nothing either.

## Other bugs found

- **An epoch that never ended.** The only voter that had executed a `Reconfigure` lost that epoch, and then heard of the
  next. It neither voted nor reported its disk, and restarted voters waited for it forever. It now counts as wiped.
- **One rollback split a cluster of any size.** The founder returned with its disk from the bootstrap, was a quorum by itself,
  and reused the number of the next configuration. 16 of 20 runs never became healthy. A wait for contact would depend on
  timing, so configuration epochs now jump when a cluster first has three voters, and the fork always loses.
- **Dropped verdicts after a power loss.** A voter does not act for 2 s after it has rejoined, and a verdict from that time
  was repeated only 3 to 5 s later. It is now deferred. In 60 seeds of fault case 1, the slowest resumption fell from 15.5 to 14.2 s.

The [independent review](independent-check.md) found three more.

## Not solved

A standby fences the log before its assignment commits, which saves one round of each failover. If the verdict is false and
the quorum is lost within that round, the live owner stays fenced until the quorum returns. A fence cannot be revoked, because
the owner cannot know that the assignment has not committed. A safe resumption needs epochs that an owner may take without
consensus, and all routing would have to learn them outside the control state.
