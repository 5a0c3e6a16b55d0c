# Checking state across upgrades, updates and restarting producers

The earlier process tests count messages, so code that replays the steps of other code still gives the right count. They
could not see an update rewrite committed state. `test/e2e/testdata/ledger.py` therefore multiplies by a constant that each
update changes, and also keeps a set, a checksum, a timer count, and a sum of `rand` and `record` values. Every result has
its operands and the state, and the test recomputes that state in Go from the preceding results.

When an update takes effect is not determined, so the check takes each step's factor from its result, and requires that
factors never decrease and that the last one arrives. Pausing the producer around each update would fix the factors in
advance, but would remove the race under test.

| Test | Faults | Found |
| --- | --- | --- |
| `TestRollingUpgradeUnderLoadLosesNothing`, 21 to 31 s | Five nodes of `53e6b59` are replaced one by one at 500 messages/s, with one update among mixed nodes and one during a failover. | New code replayed old steps (2 of 3 runs). The first fix sent old voters an operation that they skipped (6 of 8); the results were right, and only the check for logged errors saw it. |
| `TestKilledCameraLosesNoConfirmedFrame`, 20 to 32 s | 20 kills of a Python producer, 7 of nodes, and 7 updates. `-camera-seed` selects the points. | New code replayed old steps (1 of 1). |

In nine seeds, 14 to 19 of the at most 20 frames in flight at a kill were stored, so both outcomes occur in each run.

The old binary is built from the history. A stored binary would serve one platform, and a disk fixture cannot test the wire.
