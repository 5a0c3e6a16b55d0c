# Leads that nobody has reproduced or refuted

The README lists the open bugs. These suspicions come from reading, by model testers and developers, unless stated. Each class is ordered worst first.

## Loss or wrong answer

- A Go consumer with `StopAtEnd` on a node with a stale layout may succeed without a cursor (the stream form of LOSS-41).
- A consumer of an earlier release may skip results after a forced recovery (LOSS-43).
- Results that replace lost ones after a forced recovery may reuse their ids, so a consumer that deduplicates would drop them.
- A forced recovery may undo a change of stages, or be followed by another update under the same revision number.
- A spool also evicts finished producers after 1,024, so a late first batch may be stored again (WRONG-14).
- After a rollback, the count of a deleted pipeline satisfies an equal `--min-spooled` (LOSS-40).
- A program of subprocess protocol 3 that numbers its replies, instead of copying the step's number, has WRONG-25.
- Missed counts were too low in 2 of 12 random histories of changes. One is unexplained, and may be the checker's fault.
  A consumer that first subscribes during an update can get no warning (WRONG-36).
- An empty node that reaches only the remnant of an earlier cluster for 3 s adopts it (HANG-61).

## Hang

- A fleet on a saturated host still [recovers slowly](fault-scenarios.md).
- A keyed step can store a value that is larger than the space left to copy it. Compaction then stalls, unless a timer deletes it.
- A batch that starts with a timer and does not fit on the disk is not requeued, so expiry timers wait behind it.
- At 500 kbit/s and 400 ms, an import of 1.2 MB took 237 s, and the client sent 8 MB. `--timeout` and health see no progress within
  one slow message, and health then advises more disk. Relayed routes and the Python client were not run on such links.
- In the simulated radio, followers were still replaced at 8 and 20 KiB/s; `replog/slow_link_test.go` starts at 32 KiB/s.
- Python's `_resolve_mismatch` asks all partitions, so an unavailable one can block a publish to another.
- `Fetch` limits its senders per task group, so many final stages with large results may overload a node.
- A few large entries can inflate the estimate of a repair, and delay it on a nearly full disk (HANG-75).
- Disk reservations omit former followers, so a full one may stall a log until its witnesses return (HANG-21).
- Matching the records of threads can take quadratic time.

## Security

- Without a token, each connection can fill its receive window of 8 MiB. Authenticated streams have no shared budget.
- An artifact with `TOKEN=furrow1…` is not refused.
- The authority has no name constraints, and the list of revoked nodes is unsigned. Either change needs the offline key or the hosts in advance.

## Tests

- `TestNewStandbyOfALongReplayGetsAFreshSnapshotInsteadOfARepair` times out on one of seven other seeds.
- `checkHealth` counts degraded nodes as eligible voters. That failed seed 41575 of `TestGraphChangesUnderRandomFaults` on `c14c979`,
  in which four nodes stayed degraded for an unknown reason.
- No test fails if `Fetch` stops deferring its partitions (HANG-48); on three nodes it reads local replicas, so sent bytes show nothing.
- No test covers the daemon's restart in HANG-12. `TestForcedRecoveryFindsAManifestThatNoSurvivingWitnessHas` also passes without
  the replicas' manifests; only `replog`'s salvage test needs them.
- The simulator's restart check misses a restart after a ballot increase. A resumed `furrow dev` takes no port leases.
- [Untraced reports](changed-tests.md): P1 in `quorum_loss` with seeds 311 to 314, `TestAllFaultsOnTwoWorkers`, and audit seeds 7 and 12.
- No tester has run anything against the fixes of SECURITY-3, 8 and 9, HANG-36, 38, 60 and 63 to 75, LOSS-37, WRONG-25 and 27, and OTHER-9, 10, 14, 23, 25
  and 26, except for a few runs of HANG-64 and random histories. No tester's run reached the restart of HANG-12. The repairs of the latest finds were rerun only with their own scripts.

## Reproducers that need an adaptation

| Bug | Adaptation | Reason |
| --- | --- | --- |
| LOSS-1, the import | Pause the restored pipeline before counting its outputs. | Faster partitions can fill `--count`. |
| LOSS-22 | Accept `DATA_UNAVAILABLE` from the deletion, and then require all messages. | The fix is that refusal. |
| HANG-38 | Delete with `--force`. | The same. |

An independent model checker found each as strict as its original, and failing on `005bf5f`.
