# Hot standbys

With 32 MiB of state, `large_state` failed over in 21 s at the median and 60 s at most, nearly all of it replay.

## Design

A standby whose last checkpoint exceeds 107 KiB restores it and replays committed steps every 100 ms, with the owner's
replayer. The checkpointer bounds a replay in proportion to the snapshot, so the size is the only measurement needed.
Such standbys used to cache their inputs on disk. They receive the same inputs now, and the cache is deleted. The cost
is a second copy of the state and of the handler's CPU time.

A hot replay that fails or diverges never halts the task: the owner restarts from the last checkpoint. When the standby
changes and the backlog exceeds the snapshot, the owner takes a fresh checkpoint, with three chunks in flight.

## Measurements

One run each, with the host's CPUs 41% busy on average.

| Scenario | Result |
| --- | --- |
| `large_state`, standby was hot | 688 and 875 ms |
| `large_state`, standby was not hot yet | 2.1, 15.5, 23.3, 27.4 and 57.4 s: **the target of 1 s is missed** |
| `large_state`, costs | RSS 289 MiB; radio amplification 5.9 |
| `heavy_tasks` | No valid figure: two reports of P3. The 25 failovers took at most 736 ms. |

A standby became hot 82 to 105 s after its owner started, and the faults are 60 s apart. The roofline is 13 s for one copy
of 32 MiB at 20 Mbit/s, or 27 s for a checkpoint to two followers. The guess that a fresh snapshot would come near that
was wrong, and its gain was not measured alone. Not tried: replaying from the log's start during the first checkpoint, and
suspending the repair of entries that the fresh checkpoint makes obsolete.

Both reports of P3 concern a task that had three failovers within 20 s. The checker took an instance's second snapshot
as proof that its first had committed, but a replay repeats the snapshots of incomplete checkpoints. A first
correction ignored a snapshot that a replayed step followed. That lost no detection, because an instance that starts checkpoints never
replays. But it still counted a repeated snapshot after the last replayed step, and so could report a correct run. The checker
now ignores a snapshot only if its instance has run no new step and another snapshot was taken at the same step. Tests cover both
false reports, and a rewind behind a checkpoint that was taken before an instance's first new step.
