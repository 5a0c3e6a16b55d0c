# Disk marks: resuming after a power loss without all replicas

## Problem

Simulator seed 2, and 10 of seeds 1-500: two replicas had restarted on intact disks, the third was gone, and the task waited
2 minutes for its removal. After that wait it trusted any restarted replica, even a rolled-back one.

## Options

1. A shorter removal timeout. One rollback and a partition of that length would lose data silently.
2. Store each commit index on the witnesses. That is exact only if commits wait for it, and does not cover restarted witnesses.
3. One counter per node, stored on five observers at most once a second while the node writes. It costs 10 datagrams a
   second per busy node, and nothing per task. It misses the last second.

No rule is both exact and live: only the three replicas see a commit before its acknowledgement. Option 3 is implemented, and
may replace an absent node's reply only after that node has been Down for 7 s. With 8 s, delivery resumed 12.8 to 15.4 s after
the power's return (6 seeds, 9 to 14 nodes), which missed the 15 s goal.

## Bugs found

- The log's random simulation found a false verdict: the running incarnation wrote marks between its own report and its
  observers' reports. An incarnation that ended before its first fsync is also missing from an intact disk (found by reading).
- Seed 83: a set of four witnesses had one wiped and one absent member. The two others intersect every write quorum, but the
  fence waited for the removal. Absence now has the same effect.

## Not solved

An observer never deletes the history of a destroyed disk: at most 16 marks. A task whose every replica is proven to be
rolled back cannot be forced to resume; its pipeline must be submitted again.

## Unacknowledged marks, reverted

`2edd426` left the marks of a node that keeps writing unacknowledged, to save half of their datagrams. Such a node then needs one more
mark after its last write, which delays the mark of the next write by up to a second. Two rolled-back voters completed a quorum in 6 of
12 seeds of `TestTwoRolledBackVotersWaitForTheAbsentIntactOne`. A wider window for an undetected rollback is not worth five packets a second.
