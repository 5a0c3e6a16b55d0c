# Disk admission: one rule, and reservations

This replaces the levels of [the first disk limits](replicated-log-disk-limits.md).

## Problem

- A repair could fill a disk to 82%, the level at which every log's quota was zero. A large replica of an unconsumed pipeline
  then blocked unrelated ones.
- Eight readers of one large message each saw enough space, wrote part of their step, and deadlocked the disk. A random delay of up
  to 4 s only made that rarer.
- An owner above 82% could not fetch its own replica. In `small_disks`, such a repair lasted until the consumers resumed.

## Options

| Option | Outcome |
| --- | --- |
| A fixed share per log or pipeline | Not built. A lone backlog would get a fraction of an empty disk. |
| A dynamic threshold per pipeline | Not built. Each batch would carry the usage of about 25 pipelines. |
| **A dynamic threshold per log, above a headroom that halves with each priority** | Repair now stops before working sets do, which ends the first fault. |
| Reserve every batch | Not built: two round trips per batch. |
| **Reserve only what exceeds the free space divided by the number of logs** | Costs nothing on a disk with space. The request travels in a probe, so an old node's plain reply is a grant. |
| Hold a step that does not fit in memory | Its instance is ahead of the log, and cannot take a checkpoint. **It is held, and discarded after 10 s if a checkpoint would free space.** |
| Require one free copy per later stage | Rejected earlier: long chains block. A sole reader frees its input, so **only sources and branches add a copy**. |
| Pass a repair through the owner without storing it | Not built: the log would still lack its third replica. **The owner evicts logs that it follows.** |

## Results

| Seeds that pass | Before | After |
| --- | --- | --- |
| Eight readers, or eight branches, of 1 MB messages on 6 MiB disks | 0 of 6 | 6 of 6 |
| Eight outputs per input | 3 of 3 | 3 of 3 |
| Another pipeline beside a step that exceeds the disk | 0 of 1 | 1 of 1 |
| Another pipeline during repairs of an unconsumed one | 0 of 6: two stop, four are slow | 6 of 6 |

`small_disks`, seed 8, single runs on a shared 32-core host. All drained in the same time within a few seconds. The last broke P3 (see Mistakes).

| Version | Repair p50; p99; maximum (s) | Amplification | Host CPU |
| --- | --- | --- | --- |
| `53e6b59` | 2.4; 140; 201 | 4.06 | 20% |
| This rule, with evictions | 3.0; 12.6; 15.2 | 4.08 | 26% |
| And the first [recovery budget](recovery-budget.md) | 3.1; 28; 75 | 4.09 | 39% |

The gains of the higher repair level and of evictions were not measured separately. The 75 s were two logs of one new owner, which
ended together. Probably its disk stayed full despite evictions; disk levels were not recorded. That is open.

## Constants

| | Count | Names |
| --- | --- | --- |
| Before | 26 | Ten percentages, two of them for caches; `quotaFactor`, `maxHeadroomBytes`, the reserve's divisor, `concurrentWindowCount`, `maxDiskWindowCount`, `largeShareDivisor`, `cursorReserveBytes`, `minWorkingSetBytes`, `quotaRateSeconds`, `diskPollInterval`, `minReserveBytes`, `reserveBatchBytes`, `smallInputDivisor`, `blockedInterval`, `maxWriteJitter`, `delayPerMissingCopy` |
| After | 11 | The ratio of headrooms, `shareFactor`, `minWriterCount`, `metadataBytes`, `reservationLease`, `minWorkingSetBytes`, `releaseSeconds`, `diskPollInterval`, `maxEmptyLogBytes`, `blockedInterval`, `discardTimeout` |

Neither row counts unnamed factors within formulas.

## Mistakes

- "The log is empty" first compared `RetainedBytes` with 4 KiB. That figure is interpolated within a block, and was 19 kB for a log
  that held only its checkpoint, so a chain of 12 stages stalled. The test is now on indexes.
- A task that held any reservation skipped the quota, renewed the reservation for each step, and filled a disk to 99%. One seed
  in six showed it. Only the step for which the space was granted skips the quota now.
- A step that did not fit was first discarded at once. In `small_disks`, a task restarted without a fault before the disks were
  full, probably because one reported a low capacity for a moment. The scenario has not run since the step is held.

## Three later faults

| Fault | Evidence | Fix |
| --- | --- | --- |
| Repairs starved | In `small_disks`, a trace of repairs older than 14 s showed owners and followers at 85 to 91%, and logs of 0.5 to 3 MB. The working sets of 25 to 30 blocked logs exceed a disk, and have a higher priority. Evictions found no other disk. | A repair may also grow to twice the space that is left to working sets. The slowest repair fell from 51 to 16 s (seed 8). |
| A held step was discarded without need | A disk that filled while a step of 73 bytes ran restarted the task after 10 s. That breaks P3, and a checkpoint did not fit either. | Only a step that exceeds its share of the space that was free before it ran can be discarded. |
| A reserved write was refused | With 24 seeds instead of 3, the eight readers deadlocked on seed 10. Five reservations left less than one entry free, and both owner and follower counted a log's reservation against its own writes. The leases expired, and three more readers took the space. | A log's reservation counts as free for its writes. All 72 cases pass. |

The first guess for the deadlock was a release that overtakes the next request, since urgent messages are unordered. It changed no
seed, but the race is possible, so the ledger now orders requests. Later `small_disks` runs are in [Overload](overload.md).
