# EPaxos: what the simulation found

`TestRandomFaults` runs each seed at 1, 3, 5, 9 and 15 voters. It checks agreement at every write to a store, a
dependency edge between conflicting commands, equal results on all nodes, linearizability, and progress after the
faults end.

```sh
FURROW_SIM_SEEDS=200 FURROW_SIM_FIRST_SEED=3000 go test ./internal/node/controlplane/epaxos -run RandomFaults -v
```

After the fixes below, 6,000 runs passed: seeds 1000-1399 and 2000-2399 with an earlier fault mix, and 3000-3199 and
4000-4199 with the present one. In 91 of them wiped disks had destroyed the quorum, so only safety was checked.

## Bugs

1. **Deadlock after a lost snapshot** (1 of the first 200 runs). A voter executed `Reconfigure`, redirected the others
   to the new epoch, and lost its snapshot. The others had restarted, and stopped their restart procedure on hearing of
   a newer epoch, so nobody could finish the old one. The procedure now lives as long as the old replica.
   `TestRestartedVotersFinishEpochAfterLosingOnlySnapshot` covers it.
2. **`CheckQuorum` reported a quorum when nobody answered.** The result had no configuration before the first reply,
   and zero replies are an enlarged quorum of zero voters. `TestCheckQuorum` found it, as did the control package's tests.

## Random faults were not enough

Uniform faults reached "a conflicting instance commits during the wait" 0 times in 200 runs, and "committed conflict"
twice. Both need at least 9 voters, votes split almost evenly, and a recovery quorum drawn from the minority. A fault
that builds this split reaches them 9 and 15 times in the default 100 runs. `TestRecoveryRules` also scripts each rule
except the late reply.

## Planted defects

Each was applied with `go test -overlay`. The counts are from 40 runs, at 5 and 9 voters.

| Defect | Failing random runs | A named test that fails |
| --- | --- | --- |
| One variable for both ballots | 0 | Both tests of fault case 16 |
| A restarted voter counts as unrestarted | 19 | Fault case 2 |
| A vote is sent before its fsync | 8 | `TestRestartAfterPowerLossIsUnattended` |
| No validation | 19 | `TestRecoveryRules` |
| Recovery trusts every restarted voter's missing vote | 0, then 5 | `TestFastCommitSurvivesTwoRollbacks` |
| A restarted coordinator's answer aborts its instance | 0, then 8 | `TestFastCommitSurvivesTwoRollbacks` |
| A restarted coordinator skips no index | 1 | `TestRestartedCoordinatorReusesNoIndex` |
| The optimized fast quorum | 0 | `TestFastCommitSurvivesTwoRollbacks` |

"0, then" marks a wrong guess. The fault that was meant to lose a fast commit proposed several conflicting commands
over broken links, so they rarely took the fast path. It now proposes one, and also runs while the group is healthy.
