# Replacing a reader before its verdict

## Problem

A task's second follower is usually the owner of its reader. When that node is lost, the reader's successor has no input until the upstream log has committed
on another follower. That round and the delivery began at the verdict, and ended about 70 ms after the successor's own log had opened.

## Options

| Option | Outcome |
| --- | --- |
| Replace the follower at each suspicion | Gained 50 ms, and [was removed](prepared-takeover.md#cost-an-early-replacement-is-work-caused-by-lateness): four of five fades cost each upstream log two changes and a copy. |
| [A spare follower](spare-follower.md) | Needs new commit rules, and lowers the availability after a mass failure. Not built. |
| The successor runs on uncommitted inputs | Its log could commit a step for an input that the upstream log then drops. Rejected on paper. |
| The reader's standby as the permanent follower | Every output would cross the radio once more. Rejected on paper. |
| **Replace it late, only in a log that waits, and reverse that before the repair starts** | Chosen. |

It is rule 4 twice, so no rule changes. The [local decider](local-verdicts.md) tells the upstream owners two and a half round trips before its verdict. A repair starts eleven round trips after a
change, and a fade is known to have ended after about two. The returning follower still holds the closed segment, so it lacks only the entries of the fade.
The change is optional work: it needs the node's budget, and is skipped while the node is behind or the log is under repair.

## Gain and cost

Simulated: 60 nodes in 12 zones, the pipelines of `field_peak`, one loss every 5 s for 80 s, and the same fades and losses in each row of a pair.

| | Samples | p50 / p90 / p99, ms | Changes of followers | Messages of the log |
| --- | --- | --- | --- | --- |
| Local verdicts alone; the transport's model | 466 | 556 / 655 / 974 | 2,308 | 2,498,553 |
| With a notice two round trips early, once all observers report | 466 | 508 / 570 / 965 | 3,222 | +0.9% |
| The same on the real transport, six seeds | 722 | 518 / 588 / 922 | 793 a run | 597,141 a run |
| **Two and a half, once all but one report**; five of those seeds | 606 | 505 / 571 / 809 | 927 a run | +0.5% |

The sixth run of the last row ended when the transport repeated a call of a simulated client, as it may. `be145b7b` lets that client ignore the repetition. With about 600 samples, the p99 is mostly noise.

The random trials of `replog` now include such replacements and their reversals. 600 seeds found no violation.

## Independent check

An independent model tester confirmed by reading that both changes go through `openSegment`, and that the returning follower's earlier replies do not count (rule 3).
The model of replication allows any replica set at any time, so two changes include a reversal before or after the first manifest is durable. With the product's commit rule, only its random walks had two
changes and a takeover. `make models` now searches that too, for four nodes and one entry: 7,453,487 states, and no violation. 3,000 new seeds of the trials of `replog` pass.
