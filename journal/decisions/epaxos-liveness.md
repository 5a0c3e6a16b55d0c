# EPaxos: timeouts, catch-up and the barrier

Times are virtual: 40 ms round trip, 10 ms per fsync. Timeouts are multiples of a round, which is the round-trip time
(at least 20 ms) plus 15 ms.

## When to recover

Recovery aborts a live coordinator's command. A fixed timeout must therefore exceed the slowest healthy commit, and a
300 KiB command needs 1.7 s to reach 14 voters at 20 Mbit/s. But a dead coordinator's instance can block a failover.

So a voter first sends an inquiry to the owner of the ballot, and recovers if it has no answer after 1.5 rounds. The
answer needs no fsync. Voters act one round apart, except that a voter whose own command is blocked acts first.

- A command behind a dead coordinator's instance executes after 277.5 ms instead of 50, with one recovery among 15
  voters. Recover, Validate and Accept take 150 ms of that.
- With fsyncs of 1 s there is no recovery.

After a majority has answered, the coordinator waits a quarter of a round for the fast quorum.

## Missed commits

Acknowledging each `Commit` would add a third to the messages of the fast path, and would not help if the committer
died. Each voter instead sends its committed prefixes to one peer in rotation: 8 rounds after a commit, then at
doubling intervals up to 8 s. An idle group of 15 sends 15 small messages in 8 s.

## The barrier snapshot

The application on every node is also a learner, and may be past the barrier when its voter reaches it. It cannot then
produce the state at the barrier, as the starting design assumed. Keeping old states would double its memory.

The snapshot therefore contains the application's own position, and the application skips the instances that it has
applied. Any snapshot at or after the barrier is a valid base. A new voter that follows as a learner takes its own
snapshot and transfers nothing. A lagging voter fetches the last commits, which stay in memory for 30 s. Only the
remaining cases download a snapshot. The cost is that two nodes' snapshots may differ, so a download that changes its
source may start over.

## Restart

After all voters lose power, the group runs under the new incarnations 260-310 ms after their start (2 to 8 voters), or
770 ms if two of 9 to 15 voters do not return.
