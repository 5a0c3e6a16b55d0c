# Replicated log: quorums with restarted and lost nodes

## Problem

With three witnesses and majority quorums, two destroyed nodes block the failover forever, although the third node has
every entry. A quorum that grows "up to the whole set" for restarted members also never completes once one member is wiped.

## Options

1. Write to three, and always fence one of three. Rejected on paper: if that one witness rolls back after the fence, the
   old owner completes a manifest write on all three and commits entries that the new owner does not adopt. One fault loses data.
2. Count a wiped witness as a restarted one that answers with nothing. Rejected: three of those in a quorum of 8 from 11
   leave no guarantee, and nothing reports it.
3. Write to a majority and at least three. Fence a majority. Stop waiting only for members that are known to be lost,
   and never go below the size that intersects every write quorum.

Option 3 is implemented. It differs from majorities only for sets of three, and for fences of even sets with lost members. Its cost: a set
of three with one lost member cannot take a write, so the owner moves the manifest to other witnesses first, in the middle of
a failover if necessary.

## Not built: observer marks

The starting design lets a restarted node count normally once its observers confirm its WAL position. Instead, a lost
replica counts as empty if another replies. Until an absent node is removed, after 2 minutes, a log whose other replicas
have restarted waits. In the whole-node simulator, 10 of seeds 1-500 missed their liveness bound this way. With removal after 25 s
all ten logs resumed. Not waiting would lose data after two rollbacks while the intact replica is merely out of range.

## What the tests can detect

The random simulation found no violation in the implementation: 540 seeds in its first form, and 1,650 in its present one.
To see what that is worth, 15 rules were broken one at a time.

| Broken rule | First form, 28 seeds | Present form, 40 seeds | Directed test |
| --- | --- | --- | --- |
| Manifest before the tail copy; commit before the witnesses; commit on two replicas; no replica fence; manifest before the repair; release by old evidence; trust a restarted replica; count a follower's earlier replies | caught | not rerun | not run |
| Release on a manifest that is only sent; abandon a proposed witness set | missed | caught | caught |
| Trust a restarted witness | not run | caught | caught |
| No witness fence; no joint quorum; count replies of another generation; a restarted replica accepts writes | missed | missed | caught |

The wrong guess was that crashes, partitions and loss would exercise the witness rules. Successive witness sets overlapped
almost completely, and a replaced owner stopped at the first rejection. The simulation now picks random sets, drops rejections
and withholds single message types. Four rules are still covered only by `rules_test.go`.

## Three stalled failovers in 100,000 whole-node seeds

The seeds reproduce at commit 70d80b7. Each left tasks `data_unavailable` beyond the trial's 60 s. No quorum size changed.

| Seed | Cause | Fix |
| --- | --- | --- |
| 1054599 | A restarted replica reported an uncommitted entry that only it had, and then lost its disk. The owner kept requiring that entry. | While no node delivers the entry, replies of lost and absent replicas are discarded. That equals a loss of the reply in the network. |
| 1014628 | Three restarted witnesses answered the fence and restarted again. The owner kept verifying the ended incarnations, which cannot report their disk marks. | A round is repeated to restarted witnesses too, and the new reply replaces the old one. |
| 1004628 | Two of five witnesses were destroyed and the others restarted, so disk marks had to confirm all three. One had both destroyed nodes as observers, and a third that had been destroyed 10 s earlier: among Down nodes, the choice went by hash alone. | Among Down nodes, a current observer stays. |

The last two would have ended with the removal of the absent nodes, after 2 minutes. That wait remains when three of a
node's five observers are gone.

Any fix changes a seed's message order, so a passing seed proves little. With each fix enabled only after the stall had
begun, 1054599 and 1014628 had identical logs up to then, and recovered. The observer fix acts before the faults and
changes them, so its evidence is the recorded observer list and a directed test.

## Two rollbacks erased a fence

A model check found that rule 11 failed for three witnesses: a fence needs two, both are rolled back, and the replaced owner
writes to "all members that are not lost". The wrong guess was that a rule that protects manifests, which have three copies,
also protects fences. With four or five witnesses the same takes a third loss, but that one may be old. `rollback_test.go`
reproduces it, and a second form: the rollbacks fall between a tentative fence and its assignment.

| Option | Outcome |
| --- | --- |
| Fence all three unless one is absent | Rejected: such a failover waits 7 s, and the absent one may be the paused owner. |
| Confirm restarted witnesses by disk marks | Rejected: marks miss the last second, which may hold the fence. |
| Count a restarted witness once the owner's view has admitted it | Chosen: consensus orders the restart before any later assignment. It needs no message or timer. |

The cost: without a control quorum, an owner with three to five witnesses cannot write a manifest that needs a newly
restarted one, unless five reply. Commits on an unchanged replica set need no manifest.
