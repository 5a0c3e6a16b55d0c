# The control plane at 2,000 to 10,000 nodes

## Problem

Every node holds the whole control state, and several steps visited all of it in one event. With a first stub fleet of 2,000 nodes at `bbb3013`, a snapshot stalled a node for 92 ms, and all voters
together at each barrier. A voter used 104 ms of CPU time a second, and 1,078 at 10,000 nodes. That fleet had half of the churn below, and ran on another processor.

## Method

`go test ./internal/testing/stubfleet -run '^$' -bench Fleet/2000 -benchtime 1x`. The 15 voters and a few learners are whole nodes. The other members are stubs with the classes, fades and churn of
`two_thousand_nodes`, and 7.5 tasks each. Real observers report them, the real scheduler places their tasks, and the real policy chooses their witnesses. It omits the data plane, handshakes, the transport's
CPU time, the standbys' own verdicts, and losses of voters. An *assignment* ends when a learner's view shows it. One seed at `5632517f`, on a busy AMD EPYC: CPU times vary by up to a factor of two between runs.

| Nodes | 600 | 2,000 | 5,000 | 10,000 |
| --- | --- | --- | --- | --- |
| Voter: CPU, ms/s; longest event, ms | 5; 8 | 15; 14 | 47; 37 | 104; 75 |
| Voter: messages/s; sent, kbit/s | 458; 320 | 895; 711 | 1,764; 1,513 | 3,128; 2,867 |
| Learner with five children: CPU, ms/s; longest event, ms | 2; 0.4 | 4; 1 | 10; 2 | 18; 4 |
| That learner: received; sent, kbit/s | 38; 135 | 74; 325 | 145; 631 | 271; 1,306 |
| Heap of the control state, MiB | 3.7 | 12 | 30 | 61 |
| Commands/s; changes of witnesses/s | 6; 21 | 11; 63 | 20; 158 | 39; 278 |
| Assignment p50 / p99 under churn, ms | 497 / 544 | 495 / 637 | 504 / 584 | 517 / 571 |
| The same when 5% of the nodes leave together | 509 / 581 | 574 / 764 | 574 / 1,113 | 913 / 1,903 |
| The same with CPUs four times slower (`-slowdown 4`, `dede4fe0`) | | 1,029 / 1,807 | 7,156 / 9,484 | |
| A join: ms; kB; longest event, ms | 600; 164; 31 | 1,400; 558; 111 | 3,100; 1,440; 252 | 6,100; 3,109; 661 |
| A return after 30 s: ms; kB; longest event, ms | 300; 45; 7 | 500; 113; 22 | 500; 339; 99 | 800; 654; 335 |
| Queries of `cluster status`, ms; longest event of a dashboard poll, ms | 1,251; 3 | 1,435; 5 | 1,878; 22 | 3,028; 36 |

Most of the time of `cluster status` is the wait for nodes that have just left.

**What breaks first is the voters' CPU in a correlated loss,** because every voter handles the messages of every failover. At 10,000 nodes the p99 is 1.6 to 2.0 s (three runs). At 5,000 nodes on CPUs four times slower,
278 tasks still waited after 5 s, although churn alone had a p99 of 1.5 s. Next come a voter's uplink, the state that every node holds, and the decoding of a snapshot.
The transport's limit of 4,096 sessions is not modeled. A voter has a session with every node, so a real cluster would reach that limit first.

## Decisions

**Snapshots are encoded in events of about 1 ms.** Records are immutable, so an encoder copies only pointers. Protobuf merges concatenated messages, so the parts decode as before, also in `bbb3013`.
A goroutine was not built: it needs the same copy, a new part of the platform and a model in the simulator, and it would hold the whole encoding in memory. Decoding is still one event. It stalls a node that is
joining, or that is more than about a minute behind.

**A barrier writes no snapshot.** Consensus had to store one before it could vote in the next configuration, so even an encoding in the background would have stalled every command. But the view has already written the
same state to the same store, in order. Consensus now stores only its configuration, and asks for a snapshot when another node needs one.

**The backlog of entries grows with the nodes,** because their rate does. Beyond about a minute, a snapshot is smaller. With the smaller witness changes, the old 512 KiB also cover 30 s at 2,000 nodes (139 kB), so this gains only for longer absences.

**Voters are chosen by the leave rate of their labels.** One node leaves too rarely for an estimate. Each node compares the leaves of each label with those expected at the fleet's rate, and trusts a difference of a quarter and three standard
deviations. With the classes of `two_thousand_nodes`, that takes about a minute. One working voter is replaced at a time, because every node needs a handshake with the new one. Only `TestVotersMoveOneByOneToTheClassThatLeavesLeast` shows this: the stub fleet's voters are fixed.

**`cluster status` asks through the voters,** which have a session with every node. A node starts a handshake every 12 ms, so asking 2,000 itself would take 24 s. It still asks the silent ones itself.

**Periodic work.** A large cluster reviews its voters only when one changes, and every 5 s. A join starts a sweep only if a task waits. Sweeps and the dashboard work in batches, the audit and the choice of observers hash each node once, and records of nodes have a hash index.

## What each change gains

At 2,000 nodes, at the commit of each change. The smaller changes of the last paragraph were measured only together.

| Without | Figure | Without it | With it |
| --- | --- | --- | --- |
| The changes of periodic work | CPU of a voter; of a learner, ms/s | 35; 10 | 15 to 17; 4 |
| | Longest event of a voter; of a dashboard poll, ms | 44; 34 | 15 to 17; 5 to 8 |
| Snapshots in parts | Longest event of a learner, ms | About 90 | 1 to 8 |
| Witness sets as differences | Received by each node; sent by a voter, kbit/s | 230; 1,773 | 83; 789 |
| One voter that collects witness changes and loads | Commands/s; messages/s of a voter | 73; 1,267 | 12; 933 |
| Tolerating one restarted witness | Changes of witnesses/s | 93 | 81 |

## Real processes

`two_thousand_nodes` at 300 nodes and 700 results a second, shortly after `04f0ad4c`, on 12 cores that were 99% busy: no promise was broken, and each fault kept a `goodput_ratio` of 0.85 to 0.92. The failover p99 of 3.7 s measures the host.
Followers changed 1.2 times for each finished repair, where the collapsed run had 90. The largest RSS was 84 MiB.

At 500 nodes and 750 pipelines, on 32 cores that were 85 to 94% busy, seeds 921 to 923 compared `cb45257d` with `5632517f`, which includes all other changes between them:

| | Before | After |
| --- | --- | --- |
| All nodes have joined, s | 16 to 18 | 9.5 to 11.7 |
| From the first submission to the warmup, s | 61 to 72 | 54 to 57 |
| Failover p50; p99, s | 1.0 to 1.2; 4.2 to 11.4 | 1.1 to 1.5; 5.0 to 11.1 |
| False failovers | 12 to 22 | 6 to 12 |
| Largest RSS, MiB | 64 to 67 | 83 to 106 |
| Second fault: `goodput_ratio`; latency p99, s | 0.96 to 1.02; about 3 | 0.75 to 1.03; 9 to 10 |

Failover did not improve, and the RSS grew; its cause is not traced. A timeout of 125 s ended all runs before, and one run after, ahead of the last deliveries, so the last row is no fair comparison. The two complete runs broke no promise.
These changes were not measured with 2,000 processes, nor with `scarce_cpu`. So the targets of 160 MiB and of 60 s for all submissions are not shown; the simulator accepts 60 submissions a second at 600 nodes, which would give 50 s.

After a mass failure, repairs of logs with two copies had started up to 3 T late. They now start at the usual time, with one write of the node per T. For the loss of a zone on a simulated mesh, three seeds showed no difference: a failover p50 of 5.1 s
before and 5.2 s after, a p99 of 9.1 and 12.0 s, and a latency p99 of 14.0 and 13.8 s.
