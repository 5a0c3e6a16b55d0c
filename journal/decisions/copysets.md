# Random placement against copysets

## Problem

When 50 of 600 nodes drop out at once, a task whose three replicas are all among them has no reachable copy of its log.
Random placement uses about as many replica sets as there are tasks, so almost every dropout contains one. Copysets
use fewer sets, each with more tasks.

## Options

Commit 2282ac1 adds the copyset variant, and the next commit removes it. A node label divides the fleet into disjoint
cells, each with an even share of the classes and zones. A pipeline's first task chooses the cell by load, and all its
owners, standbys and substitutes stay there. Ten nodes is the smallest cell that gives a task on a mast a standby.

## Numbers

At that commit, `go test ./internal/node/controlplane/scheduler -run Copysets -v`: 600 nodes in 12 zones, 5,000 tasks of equal load, one
placement seed, and 5,000 uniformly random dropouts of 50 nodes per row. "After churn" is after 1,200 failovers, each
followed by the node's return, without rebalancing. The replicas are the owner and the result of `RankFollowers`; no
log or network is simulated. A task counts as lost when all three are in the dropout.

| Placement | Replica sets | Dropouts that lose a task | Lost tasks, mean / max | Tasks per node, median / max | Distinct standbys per node, median | Peers, median / max |
| --- | --- | --- | --- | --- | --- | --- |
| **Random**, fresh | 4,999 | 92.8% | 2.74 / 9 | 9 / 13 | 8 | 33 / 48 |
| Cells of 60, fresh | 4,818 | 91.5% | 2.71 / 14 | 8 / 13 | 8 | 24 / 33 |
| Cells of 20, fresh | 3,826 | 82.4% | 2.65 / 24 | 8 / 13 | 6 | 14 / 18 |
| Cells of 10, fresh | 2,019 | 61.8% | 2.69 / 42 | 7 / 16 | 4 | 7 / 9 |
| **Random**, after churn | 4,998 | 92.3% | 2.73 / 10 | 7 / 23 | 7 | 31 / 73 |
| Cells of 60, after churn | 4,911 | 91.3% | 2.77 / 13 | 8 / 22 | 6 | 23 / 42 |
| Cells of 20, after churn | 3,558 | 79.3% | 2.70 / 24 | 8 / 27 | 2 | 11 / 15 |
| Cells of 10, after churn | 1,516 | 50.7% | 2.76 / 42 | 6 / 38 | 1 | 4 / 7 |

## Decision

Random placement stays. It is the only one that has run under traffic, and these numbers do not show a clear winner.

- **Copysets are better** in how often a dropout loses any task (51-62% with cells of 10, against 92-93%) and in the
  number of peers. Cells of 60 cut the peers by a quarter with the same balance, and deserve a testbed run.
- **The mean loss is the same**, about 2.7 tasks. With cells of 10, the worst dropout loses four times as many.
- **Small cells are worse under churn.** The busiest node has 38 tasks against 23, and the median node's tasks all fail
  over to one standby, and so over one radio link. 854 tasks span only two zones, against 279.

The first run with cells of 10 failed: such a cell has two masts, so one failure leaves the other's tasks without a
standby until the node returns. The variant also has no way to assign a joining node to a cell or to leave a depleted
cell. Dropouts of whole zones were not compared.
