# ARM under emulation

`make test-arm` runs the unit packages and `./internal/node/...` for `arm64` and for `arm` with `GOARM=7`, under Debian's `qemu-user`. `ARM_PACKAGES` selects fewer. It is not part of CI, because some packages take many minutes.

These results are of `c013917a`, with QEMU 7.2 on a busy host. Each package ran on its own with the target's flags and a shorter timeout; the target itself ran only for one package. No failure was traced to the product,
and no test was changed. The whole target fails on a machine like this one, for the reasons below.

`cmd/furrow` builds for both. A cluster of one `amd64`, one `arm` and one `arm64` node moved a counting task through all three, and each of its 1,500 results was right.

## Seven packages that did not pass whole

The results were the same on both architectures, except in `connector`.

| Package | Failure | Cause | The other tests |
| --- | --- | --- | --- |
| `internal/execution/subprocess` | 33 tests | They execute an ARM binary, which needs a `binfmt_misc` handler. The machine had none. | No failure. **Subprocess tasks are untested on ARM.** |
| `agent` | `TestFatalErrorOfAnIsolatedHandlerFailsItsStep` | The same. The handler then runs in process, and its panic ends the tests. | Passed |
| `internal/network/transport` | `TestProcessorWithoutAESUsesChaCha20` | The same. | Passed |
| `internal/node/dataplane/replog` | `TestAllScenariosPassWithClaims` | The same. | Passed, apart from the `RandomFaults` tests, which had not ended after 15 minutes on half a core. No seed had failed. |
| `internal/cli` | `TestUnreadBytesOfALocalTCPPeerAreCounted` | QEMU refuses `NETLINK_SOCK_DIAG`. | Passed |
| `internal/testing/testbed/radio` | `TestPolledAndWrappedSocketsExchangePackets` | QEMU refuses `SO_TIMESTAMPNS`. | No failure |
| `internal/execution/connector` | `TestDirectorySourceForgetsTheOldestMissingFiles`, on `arm64` | It timed out after a minute, beside other emulated tests. The package passed on `arm`, and in 27 s in a second run on `arm64` with less load. | No failure |

`internal/node/dataplane/runner` is **incomplete**: it had not ended after 15 minutes on half a core, and no test had failed by then.

## The 81 packages that passed on both

`detector`, `epaxos` and `scheduler` first exceeded a timeout of 200 s, and passed in 165 to 246 s with a longer one.

| Directory | Packages |
| --- | --- |
| `.` | checker, client, task |
| `examples` | cropsurvey |
| `internal` | platform |
| `internal/base` | backoff, redact, stablequote, timescale, yamlfile |
| `internal/cli` | devcluster |
| `internal/execution` | artifactcache, executor, guard, sandbox, tasklog |
| `internal/model` | archive, chunktree, producerhash, spec, statefile |
| `internal/network` | congestion, connlimit, inbox, pki, portlease, radioquic, udpbatch |
| `internal/node/controlplane` | control, controlstate, degradation, detector, diskmark, epaxos, locality, placement, scheduler |
| `internal/node/controlplane/control` | view |
| `internal/node/controlplane/controlstate` | layout |
| `internal/node/dataplane` | chunkstore, flowcontrol, gateway, keyedstate, nodetask, proxy, replay, stepcodec, steplog, stepper, steptiming, taskcode, taskstatus, window |
| `internal/node/dataplane/replog` | manifest, replica, witness |
| `internal/node/messaging` | relay, transfer |
| `internal/node/status` | health, overview, query |
| `internal/platform` | eventloop, sim, vfs, wal |
| `internal/platform/sim` | mesh |
| `internal/server` | api, daemon, dashboard |
| `internal/testing` | stubfleet |
| `internal/testing/testbed` | coordinator, faultfs, generator, history, measure, nodeproc, scenario, worker, workload |
| `task` | tasktest |
| `test` | defects |
