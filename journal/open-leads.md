# Leads that nobody has reproduced or refuted

The README lists the open bugs. These suspicions come from reading, by model testers and developers, unless stated. Each class is ordered worst first.

## Loss or wrong answer

- `consume` acknowledges what the reader of a TCP socket has not read (seen once).
- A Go start step may reset keyed state that a rescale has moved.
- If a `flush` inside a generator that `publish_all` reads times out, the next `flush` succeeds without the generator's rest.
- A late `OpenCursor` can recreate a deleted cursor, as can a consumer that is still running. A late `Acknowledge` can move a recreated one.
- A salvage can take the bounds of a replica that followed a manifest which no survivor knows.
- A client or node with the old layout can subscribe for the first time after the new tasks run, and is then not inherited.
- After an interrupted run without append, `stored_count` is a sum over partitions. A different repetition may store messages before it fails.
- After a rollback, the count of a deleted pipeline can satisfy `--min-spooled`. Spool producers do not fence earlier runs.
- An empty node adopts whichever cluster polls it first.
- The P3 report of `005bf5f` in [`field_half`](fault-scenarios.md) was not traced.

## Hang

- Fixed timeouts and assumed rates on links of 500 kbit/s: `replog/progress.go`, `control/publisher.go`, artifact uploads and state exports.
- A fleet on a saturated host [recovers slowly](fault-scenarios.md).
- With unequal zones, the loss of the large one may keep the quorum but no witness majority.
- `hasStateGrown` may block timers that delete state. A much lower `disk-limit` with one large segment was not tried.
- An isolated handler that blocks before `agent.Main` may never fall back. Matching the records of threads can take quadratic time.
- An update that a forced recovery undoes may strand tasks. Sixteen restarts of a voter in one configuration leave its disk unverified.

## Security

- Without a token, each connection can hold 8 MiB and 4,096 streams. Streams have no shared budget, and packed lists are not counted.
- The authority has no name constraints, and the list of revoked nodes is unsigned.

## Tests

- `TestFailoverEntryNamesItsTasksAndTheWholeOutage` fails on 5 of 40 other seeds, because it also measures the wait for the assignment.
- `TestOwnerIsReplacedForEachGrayFault/slow_cpu` fails on 2 of 8 other seeds, and `TestNothingMovesWhenAllNodesAreEquallySlow` on 1 of 24.
- The simulator's `checkHealth` ignores zones, and can demand seven voters where five are correct.
- The testbed's checker misses a restart after a ballot increase without a step, and accepts a ballot of 0.
- `TestSpoolUnderRandomFaults` fails on seed 30259, alone among 2,000. The producer gets `SPOOL_LOST` for a damaged batch and
  starts a new run. The disk is lost 18 ms after its start, before the upload has told the operator, and the checker counts only that report.
- No tester has run anything against the fixes of SECURITY-1 to 3, LOSS-17, LOSS-23 to 25, LOSS-35, HANG-1 to 4, HANG-36, HANG-38,
  WRONG-24 to 27, OTHER-9 and OTHER-10. Many others were only read, and so were the repairs of regressions.

## Reproducers that need an adaptation

| Bug | Adaptation | Reason |
| --- | --- | --- |
| LOSS-1, the import | Pause the restored pipeline before counting its outputs. | Faster partitions can fill `--count`. |
| LOSS-22 | Accept `DATA_UNAVAILABLE` from the deletion, and then require all messages. | The fix is that refusal. |
| HANG-38 | Delete with `--force`. | The same. |

An independent model checker found each as strict as its original, and failing on `005bf5f`.
