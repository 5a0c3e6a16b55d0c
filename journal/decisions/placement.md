# Placement

## Problem

Placement must spread each task's copies over zones, balance load, and keep the number of peers per node small: each
peer costs a connection, and a new one puts a handshake on the failover path. Several voters plan at once on the same
view.

## Decision

Each choice compares a pseudorandom sample of 12 nodes without a conflict, by their load: the measured rates of the
logs that they own or stand by for. The least loaded of all nodes would be the same node for every concurrent planner.

The first version counted roles and preferred a node's existing peers. Under the churn of `field_small`, nodes with
busy tasks then saturated their links. Commit 60abcd6 removed the peer preference, and instead spreads the standbys of
one owner, so that a failover uses many links. That triples the peers of a fresh placement. See also
[radio load](radio-load.md) and [copysets](copysets.md).

## Numbers

`go test ./internal/node/controlplane/scheduler -run TestPlacement -v`: 600 nodes in 12
zones, 5,000 tasks, 20 pipelines planned on each view, one seed. "After churn" is after 1,200 failovers, each followed
by the node's return, without rebalancing. Values are per node; peers are standbys and neighbors, in both directions.

| Current placement | Tasks, median / max | Distinct standbys, median | Peers, median / max |
| --- | --- | --- | --- |
| Fresh | 9 / 13 | 8 | 33 / 48 |
| After churn | 7 / 23 | 7 | 31 / 73 |

Before 60abcd6, with the constants of that time in bold and edited for the other rows:

| Costs (one role costs 10) | Tasks, median / max | Peers, median / max | After churn: tasks | After churn: peers |
| --- | --- | --- | --- | --- |
| No preference for peers or shared standbys | 8 / 14 | 25 / 41 | 6 / 25 | 17 / 70 |
| **New peer 12, fifth standby 60** | 8 / 15 | 11 / 20 | 6 / 27 | 13 / 66 |
| New peer 8, fifth standby 60, an owned task counts as 3 standbys | 8 / 15 | 15 / 26 | 8 / 28 | 18 / 66 |
| New peer 8, fifth standby 120, as 3 standbys | 8 / 13 | 14 / 23 | 8 / 27 | 18 / 66 |
| New peer 8, fifth standby 120, as 5 standbys | 8 / 15 | 15 / 26 | 8 / 39 | 18 / 78 |

The preference halved the peers for about one task of imbalance. The first guess for the test's limit was a maximum
of 14 tasks, which even the first row only just meets; the test now bounds the p99 and the ratio to the median.

At first every task spans three zones. After churn, 279 of 5,000 span two, because a consumer failed over into its
producer's zone or that of the producer's standby. Owner and standby still differ in zone, so this is left alone.

Wrong guess: that keeping standbys away from nodes with many tasks would balance the load under churn. The last three
rows of the second table show that it does not. A new node then collects more standbys, and if it lives long, they all become tasks.

## Pipelines that are submitted together

In `field_small`, one mast took over nine tasks of another at once, and those were seven of the 13 slowest failovers. A sample of 12 is the whole
class there, so concurrent planners chose the same owner and the same standby. The sample for a new task's standby is now a sixth of the eligible
nodes, from 2 to 12. With 20 plans on each view and 60 nodes, the largest group of tasks with one owner and one standby fell from 18-20 to 5-7
(ten seeds). The same sample for owners gave 4-5; it was not kept, because it would unbalance small clusters whose pipelines arrive one by one.

## Rebalancing

That tail needs planned moves, but each move interrupts a task. Under churn the rebalancer therefore relieves only
nodes with more than 1.35 times the mean load plus that of two idle tasks. When no node has joined for 20 s and none has
failed for a minute, it also evens out smaller differences, with one concurrent move per 15 nodes.

## Limits

- A task's load is its log's rate, sampled every 5 s and clamped to 16-512 KiB/s, so a new task counts as idle.
  Reserved cpu and memory limit a node's capacity; measured CPU and disk use are not considered.
- A move waits a fixed time for the new standby (1 s; 30 s when rebalancing a stage with `standby: true`), not for a
  report that it is ready.

On a loaded 8-core machine, planning the failover of one of 600 nodes takes 1.7 ms, and `RankFollowers` 1.1 µs when no
follower is missing.
