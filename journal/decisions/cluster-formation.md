# Nodes that start together, and bursts of submissions

## Problem

The testbed starts 100 nodes at a time, so no run had started a fleet at once. In the simulator, 1,000 nodes that started within 2 s on links of 20 Mbit/s did not form a
cluster: after 26 s, 649 were members, and ten verdicts had been false. All of them knew the same three join addresses. Those nodes, which were also the voters, took each as a child,
and queued up to 20 MB of entries a second on the links that consensus needs. Inner nodes of the tree then sent 11 Mbit/s while 45 pipelines a second were submitted.
A real fleet of 2,000 nodes had needed 242 s for 3,000 pipelines.

## Decisions

- **Referrals.** A node takes 12 children that the levels do not assign to it, and refers further searches to its children. A search counts as a child for three ticks, because hundreds
  arrive before the first subscription. A node that reaches no referral for 4 s uses the referring node after all. Refusing without a referral was not built: we estimated 32 joins a second.
- **Depth.** The referred tree ignores the levels, and only an edge to a lower level counted as connected. So the 1,000 nodes had joined after 10 s, but 99% were connected only 13 s later. Replies now carry the depth.
  In a cycle it rises to its limit within seconds, and the cycle detaches. A voter that is added or replaced stays connected too; that had detached 7% of the fleet for 2 s.
- **Five children** instead of eight, **Snappy** for bursts of entries, and at most one broadcast of a voter in 25 µs times the nodes.
- **A first owner gets its consumer's record** with its own. It had chosen a substitute follower, and replaced it when the tree delivered the same command.
- **A submission asks for its copies at once,** and the voters answer when they have executed it. From four concurrent submissions, their node checks the quorum continuously, and subscribes to a voter.
  A submission within 100 ms of the last check can then end with `OUTCOME_UNKNOWN` instead of `NO_QUORUM`, as one whose check has just succeeded always could.
- The API remembers the size of each stored definition. Measuring all again took about 18 ms for each submission.

## What each change gains

`go test ./internal/testing/simulator -run '^$' -bench Formation -benchtime 1x -nodes 600`: the real transport, 10 Mbit/s, one seed, 16 submissions in progress. Each row switches one change off.

| Switched off | Formation, s | Submissions/s | Busiest node, kB per pipeline | Control messages per node and pipeline | Replica sets per log |
| --- | --- | --- | --- | --- | --- |
| Nothing | 9.3 | **59.6** | 14.1 | 1.18 | 1.0 |
| The subscription | 9.3 | 49.8 | 12.3 | 1.15 | 1.0 |
| That, and the continuous check; the base of the rows below | 9.1 | 43.0 | 14.5 | 1.13 | 1.0 |
| Referrals | **22.4** | 44.6 | 14.1 | 1.12 | 1.0 |
| Five children | 10.8 | 42.2 | **24.8** | 1.34 | 1.0 |
| Compression | 12.9 | 39.1 | **21.0** | 1.25 | 1.0 |
| The interval between broadcasts | 8.6 | 44.9 | 15.7 | **1.83** | 1.0 |
| Early copies and shared checks | 9.3 | **35.8** | 14.0 | 1.24 | 1.0 |
| The consumer's record | 9.3 | 42.3 | 13.7 | 1.15 | **1.71** |

At 60 a second, 3,000 pipelines take 50 s. That is a simulated rate at 600 nodes; a tree of 2,000 has the same depth. 300 real nodes on 12 saturated cores submitted 20 a second, before the last two changes.

Wrong guess: that concurrent submissions would find a check that one of them had just finished. A broadcast completes many at once, so clients submit in waves, and each wave found none.
