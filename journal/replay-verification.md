# Replays that reach another state

## Problem

A Python task popped 200 elements from a set, with a checkpoint and a move in between. Some came twice and others never,
while the task was `running`. Unpickling rebuilds the hash table, and replay compared only keys. In `53e6b59`, 10 of 11
kinds of state failed `TestPythonStateIsRecoveredExactlyOrTheTaskStops`. Gob has the same fault with empty slices and aliases.

## Making a replay equal

| Option | Outcome |
| --- | --- |
| The live instance continues from its snapshot | Chosen. A checkpoint of a dict with 10,000 entries takes 1.4 ms instead of 0.5; with a million, 680 ms instead of 230. |
| Save the layout of hash tables; substitute an ordered set | Not built: the first needs CPython's internals, and the second cannot reach set literals. |
| Seed `random` in each stateful step | Chosen, for 3.9 µs. Seeding once per checkpoint fails when a recorded function draws numbers. |

The first design missed that a failover can leave a checkpoint incomplete. The steps after it ran on a reloaded state,
but the replay starts from the previous checkpoint. Each step therefore logs how many snapshots preceded it.

With the checks for coroutines and stale contexts, and a buffered writer, an empty stateful Python step takes 18 µs instead
of 9 (`BenchmarkProcess`: 54,000 to 57,000 steps/s against 107,000 to 112,000, three alternating runs on a busy machine).

## Detecting the rest

Addresses, Go's map order and clocks cannot be repeated. That includes `hash(None)` before Python 3.12.

| Option | Outcome |
| --- | --- |
| Stop when a payload differs | Forbids timestamps in outputs. Used only across runtimes, where no state checksum follows. |
| Stop when the state differs | Stops tasks without need: a replay with equal effects is as valid as the first run. |
| Replay twice, and compare the states | Not built. It costs nothing before a failure, but doubles the replay, and misses a choice between two elements half of the time. |
| Stop when both effects and state differ | Chosen. 12 bytes per stateful step, and 6 per batch. |

The first checksum was the plain pickle, which includes set order. It would have stopped a task that only tests
membership and emits timestamps, at each change of the Python version. Sets are now hashed by content.

| Python state | Checksum |
| --- | --- |
| One counter | 0.01 ms |
| 256 KiB of bytes | 0.06 ms |
| Dict of 10,000 strings | 2.3 ms |
| Set of 10,000 tuples | 12 ms |
| Dict of a million strings | Abandoned at 1 MiB, after 16 ms |

A move from Python 3.10 to 3.13, with timestamps in the payloads, continued when the task took `min(plots)`. With
`plots.pop()` it stopped, for a small state and for one of 2 MB.

## Sets ordered by address, without a checksum

With 1.1 MB of state, a task that popped plain objects from a set delivered the wrong elements while it was `running`.

| Option | Outcome |
| --- | --- |
| Always compute the checksum of a state with such a set | Not built. Finding a set that was filled since the last snapshot takes a scan of the state per batch. |
| Scan once, at the end of a replay with unconfirmed effects | Chosen. It adds one pickling to that failover, and also stops a task that emits timestamps and only tests membership in such a set. |

## What remains

On one runtime, any other divergence is missed if no checksum follows it: the state exceeds 1 MiB, the 2% of time were spent, or
the failover cut the last batch. Steps that `53e6b59` logged have no checksums.
