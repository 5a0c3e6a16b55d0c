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

## Any size, and any cause

Go's map order, local sets, emptied sets and custom hashes still went unnoticed without a logged checksum. The log cannot
decide: a step with another payload looks the same whether a timestamp or a popped element differs. Only running the code can.

| Option | Outcome |
| --- | --- |
| Commit no output without a checksum | Exact. Not built: each batch would wait for a pass over the state, 16 ms per MiB in Python. |
| Checksum the small containers of a large state | Not built. It misses a large map of small sets, and the batches beyond the 2%. |
| Stop if the state has a map or set, or if all replays agree on a payload that the log lacks | Rejected. They stop a task that emits a timestamp, or its host name. |
| Repeat the replay in new instances, and compare checksums of the whole state | Chosen. Steady state pays nothing. The last instance continues, so memory does not double. |

Two replays miss a choice between two elements a quarter of the time, so there are up to 64. They end after 0.5 s, or after
10 s while all of them emit the same unexpected payload: without a clock in its payloads, a task then gets nearly all 64. A
replay that happens to repeat the log ends the series, and is right.

The price is the failover of a large state whose task emits a timestamp of its own, or uses `record`: a replay from the
checkpoint and two passes over the state, where the hot standby had sufficed. `record` is included because a replay gets
the logged value even if it has popped another element, so that the effects prove nothing. In Python, one inspection takes
1.5 s of CPU for a dict of a million strings, and 0.07 s for 100 MiB of bytes. The whole failover was not timed.

Python processes must differ in the low bits of their addresses. I expected address space randomization to leave those
equal, but 40 processes split 20 to 20 on a set of two objects. With it switched off, all 30 agreed. A stateful instance
therefore shuffles the allocator's free blocks at its start, for 1.2 ms and 56 kB.

## What remains

State that depends on something constant during the replays, or an equal random choice in all of them. Go tasks with custom
snapshots and no checksum, whose encoding need not be canonical. Steps that `53e6b59` logged have no checksums.
