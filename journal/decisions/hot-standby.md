# Hot standbys

With 32 MiB of state, `large_state` failed over in 21 s at the median and 60 s at most, nearly all of it replay.

## Design

A standby whose last checkpoint exceeds 107 KiB restores it and replays committed steps every 100 ms, with the owner's
replayer. The checkpointer bounds a replay in proportion to the snapshot, so the size is the only measurement needed.
Such standbys used to cache their inputs on disk. They receive the same inputs now, and the cache is deleted. The cost
is a second copy of the state and of the handler's CPU time.

A hot replay that fails or diverges never halts the task: the owner restarts from the last checkpoint. When the standby
changes and the backlog exceeds the snapshot, the owner takes a fresh checkpoint, with three chunks in flight.

## First measurements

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

## Why a new standby stayed cold

With a second standby and streamed snapshots, `large_state` still had failovers of 4.1 and 42.5 s. The logs showed three defects:

| Defect | Evidence | Correction |
| --- | --- | --- |
| A replay reset its backlog at every snapshot, complete or not. A paced checkpoint takes over 80 s, so a failover each minute ended one and postponed the next. | The fifth owner replayed 16,246 steps: the whole run. | The backlog counts the steps since the last complete checkpoint. |
| A standby reported that it was hot at the end of the history that it had read first. | "Hot" after 4,567 steps of about 5,700. Planned moves rely on that report. | It must be within 100 ms of the commit index. |
| A standby read its history before its launch. If that outlasted a checkpoint interval, the inputs were trimmed, and it launched again. | Found by reading; a test with a launch of 6 s never became hot. | It launches first. |

A new standby now gets a fresh snapshot if it lacks the log, or if its replay would take half of the time that makes a checkpoint due.
It replays meanwhile, and restarts from the snapshot if that is complete first. The repair omits the entries that the snapshot replaces.

| Window of that snapshot; `BenchmarkHotStandby/1m25s` | 32 MiB commit in | Hot after | Latency p99 |
| --- | --- | --- | --- |
| 192 KiB, which I expected to fill the link | 37.8 s | 40.9 s | 821 ms |
| **The log's send window, less 64 KiB** | 24.5 s | 34.2 s | 1,059 ms |
| Roofline: one copy through a forwarding follower, beside the steps | 15 s | 19 s | |

The omitted repair was not measured alone. A first version also took a fresh snapshot when the inputs exceeded twice its size, and sent small
snapshots at once. I blamed that for a worse `field_small`. Removing it changed little (p99 10.4 to 7.1 s on seed 2), so the guess was wrong; see below.

On real processes, a new standby is hot after 12 to 51 s. Once it took 78 s, while its owner was also the new standby of another task and
had two snapshots on its link; the catch-up p99 of that run was 41 s. The rest of the distance to the roofline was not traced. A second failure
of the same task within that time still waits for the replay.

## Trade-offs

The commit "Add switches for four alternative designs of standbys" has all alternatives; the next one removes them.

### How many standbys are hot

Sums over the four cases of `BenchmarkHotStandby`: 32 MiB, 43 messages a second, one loss in each. Memory and CPU are by construction.

| Hot standbys | Failover | Next standby hot after | Sent, MB | Written, MB | Copies in memory; of the handler's CPU time |
| --- | --- | --- | --- | --- | --- |
| None | 10.8 to 36.9 s | | 1,466 | 1,400 | 1 |
| **One** | 493 to 562 ms | 15 to 38 s | 1,394 | 1,242 | 2 |
| Both | 509 to 590 ms | At once; the one after it in 47 s or more | 1,476 | 1,171 | 3 |
| Roofline for one: the payload alone | | 19 s | 616 | 528 | 2 |

The roofline has 88 MB of inputs, which cross the radio seven times and are stored six times. The rest is mostly checkpoints and repairs.
Without a hot standby the first checkpoint is paced, so it falls partly into the measured period.

In `large_state` (seed 15, separate hosts), one hot standby had a slowest failover of 740 ms and a radio amplification of 5.41. Both had 612 ms and 5.79.
Their largest RSS was 191 and 130 MiB, which depends on how many tasks share a node. Two hot standbys close the gap after a failover, but cost a third instance
and an input copy all the time. With one standby change in 600 s, that gap is 5% of the time. One was kept.

### Which second follower

Every design stores three copies and runs the same instances. A second standby costs one more delivery of each output, unless the stage is the last:
the roofline is 0.6 of amplification for the three inner edges. Runs are single; each pair of a column with the same mark shared a host.

| Second standby for | `double_loss` 14: p99; amplification | `field_small` 101: p99; amplification; RSS; CPU | `field_small` 2: p99; amplification |
| --- | --- | --- | --- |
| Large state only | 3,366 ms; 3.88 | † 921 ms; 4.03; 58 MiB; 594 s | § 4,102 ms; 4.12 |
| **And last stages** | 1,719 ms; 3.95 | † 1,771 ms; 4.25; 74 MiB; 643 s. ‡ 1,129 ms; 4.12; 59 MiB; 404 s | § 7,139 ms; 4.40 |
| Every task | 1,105 ms; 4.42 | ‡ 1,178 ms; 4.63; 60 MiB; 467 s | |

A second standby for every task comes near the target of `double_loss`, but exceeds the limit of 3.9 by far. For last stages it halves that p99, and it
is not free as we had assumed: the follower moves from any node to a mast, and the busiest masts of `field_small` receive 13 instead of 10 Mbit/s.
That scenario is better without it. It was kept because `field_peak` has a fifth of that churn. Not tried: omitting it where the eligible nodes are loaded.
Flash writes were not measured here; repairs, the only part that differs, were 0.17 to 0.21 of the payload in `field_small`.

Not built: fetching steps without their outputs. Last stages now have a replica that can take over, and a source's outputs hold its inputs. For the
remaining stages it would save up to 192 KiB, or 80 ms of a fetch that takes 200 to 400.

## Results on new seeds

With the prepared takeover and `--reduce-wakeups`, except that `heavy_tasks` 201 and 202 preceded its second step. No run broke a promise.

| Scenario | Seeds | Failover p99, ms | Amplification | RSS, MiB | False failovers |
| --- | --- | --- | --- | --- | --- |
| `large_state` | 201, 202 | 646, 698 | 5.34, 5.54 | 208, 224 | 0, 0 |
| `heavy_tasks` | 201, 202, 203 | 11,958, 609, 819 | 4.07, 3.83, 4.24 | 109, 98, 107 | 0, 0, 1 |
| `double_loss` | 201, 202, 203 | **1,231, 1,139, 1,608** | 3.96, 4.02, 3.98 | 59, 59, 59 | 0, 3, 0 |
| `field_small` | 201, 202, 203 | **1,089**, 955, **1,367** | 4.06, 4.09, 4.13 | 63, 64, 62 | 9, 6, 6 |

- The 12 s of `heavy_tasks` is a task that lost owner and standby within one `startup_time`. The next sample took 729 ms.
- Six of the nine samples of `double_loss` above 1 s are sources, which have no second standby. Their new owner fetches the log, or waits for the producer's new
  stream. Three are last stages: two second standbys, which are not hot, needed 0.5 and 0.8 s for their inputs, and one was assigned late.
- In `field_small`, the slow samples follow the return of a mast by 1.3 s, overlap another loss, or, once, waited 2.4 s for their assignment.
- Seed 2 of `field_small` leaves so few masts that they saturate. Its p99 was 1.3 s before the prepared takeover, and is 2.9 s, with a maximum of 10.4 s. Upstream
  owners now replace a suspected mast, and changed followers 1,201 times instead of 458. Without that rule, one run had 1.4 and 1.9 s, but a median of 681 instead of 593 ms.

## The plot

[The plot](../../docs/images/failover-by-state-size.svg) is the second run. The first started all 20 measurements within 20 s and saturated the host, so
Python tasks without a hot standby took up to 1,878 ms at the sizes that finished first; all others took at most 946 ms. The measurements now start over six minutes.
Snapshots of 256 MiB add about 250 ms in both languages, which was not traced. At that size, the fault comes near the end of the first checkpoint.

## Start of a catch-up

`TestNewStandbyOfALongReplayGetsAFreshSnapshotInsteadOfARepair` took 9.06 s instead of 7.6 after an unrelated change. A later checkpoint had
ended the standby's replay, and the next began only at a tick, up to 2 s later. It now begins at once. Polling for the first checkpoint was a wrong guess.

The same test timed out on 1 of 24 seeds, through its own fault. Its first checkpoint could start just after the test had reset the count, so it
crashed the owner before any standby was hot, and waited for a promotion that could not occur. It now waits for that checkpoint, and passes on all 24.
