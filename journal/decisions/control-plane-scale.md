# The control plane at 2,000 to 10,000 nodes

## Problem

Every node holds the whole control state, and several steps visited all of it in one event. With a first stub fleet of 2,000 nodes at `bbb3013`, a snapshot stalled a node for 92 ms, and all voters
together at each barrier. A voter used 104 ms of CPU time a second, and 1,078 at 10,000 nodes. That fleet had half of the churn below, and ran on another processor.

## Method

`go test ./internal/testing/stubfleet -run '^$' -bench Fleet/2000 -benchtime 1x`. The 15 voters and a few learners are whole nodes. The other members are stubs with the classes, fades and churn of
`two_thousand_nodes`, and 7.5 tasks each. Real observers report them, the real scheduler places their tasks, and the real policy chooses their witnesses. It omits the data plane, handshakes, the transport's
CPU time, the standbys' own verdicts, and losses of voters. An *assignment* ends when a learner's view shows it. One seed, on a busy AMD EPYC: CPU times vary by up to a factor of two between runs.

| Nodes | 600 | 2,000 | 5,000 | 10,000 |
| --- | --- | --- | --- | --- |
| Voter: CPU, ms/s; longest event, ms | 6; 10 | 17; 15 | 50; 42 | @V10 |
| Voter: messages/s; sent, kbit/s | 456; 331 | 933; 789 | 1,834; 1,676 | @M10 |
| Learner with five children: CPU, ms/s; longest event, ms | 2; 0.5 | 4; 1 | 11; 3 | @L10 |
| That learner: received; sent, kbit/s | 40; 155 | 83; 356 | 166; 778 | @B10 |
| Heap of a node that has just joined, MiB | 4.5 | 16 | 44 | @H10 |
| Commands/s; changes of witnesses/s | 6; 23 | 12; 81 | 22; 173 | @C10 |
| Assignment p50 / p99 under churn, ms | 489 / 510 | 502 / 570 | 510 / 614 | @A10 |
| The same when 5% of the nodes leave together | 508 / 592 | 550 / 706 | 672 / 1,076 | @Z10 |
| The same with CPUs four times slower (`-slowdown 4`) | | 1,029 / 1,807 | @S5 | |
| A join: ms; kB; longest event, ms | 600; 158; 42 | 1,400; 567; 152 | 3,100; 1,448; 495 | @J10 |
| A return after 30 s: ms; kB; longest event, ms | 300; 36; 8 | 400; 145; 31 | 500; 341; 109 | @R10 |
| Queries of `cluster status`, ms; longest event of a dashboard poll, ms | 1,249; 4 | 1,394; 5 | 1,866; 15 | @Q10 |

Most of the time of `cluster status` is the wait for nodes that have just left.

@BREAKS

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

At 2,000 nodes. The smaller changes of the last paragraph were measured only together.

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

After a mass failure, repairs of logs with two copies had started up to 3 T late. They now start at the usual time, with one write of the node per T. For the loss of a zone on a simulated mesh, three seeds showed no difference: a failover p50 of 5.1 s
before and 5.2 s after, a p99 of 9.1 and 12.0 s, and a latency p99 of 14.0 and 13.8 s.
