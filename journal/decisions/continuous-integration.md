# Failures and duration of `make test`

## A refusal arrived up to 2 s after the stall timeout

`TestTwoNodesAcknowledgeNothing` once reported `UNAVAILABLE: no progress within --timeout 5s` instead of
`INSUFFICIENT_REPLICAS`. A gateway learns of a stall only from the reply to a poll, and polls back off to 2 s. In the
simulator the 3 s stall timeout therefore took effect after 4.05 s, or after 4.6 s if the owner was the lost node, because
a failover restarts the backoff. A slower failover then exceeds 5 s. The backoff now ends at the stall timeout, and
`TestPublishIsRefusedWithTwoNodes` requires the refusal within 3.4 s of virtual time in both cases.

## A new member sent no heartbeat for up to 500 ms

The logs of the same test showed a second cause: a node that was killed about 0.4 s after it joined was suspected only
3 s after the join, by the audit. A node chose its observers once before it was a member, found none, and then waited
for the 500 ms limit on such choices. A node without observers now chooses at its next heartbeat.

## A false violation on two workers

At 97% CPU, `TestAllFaultsOnTwoWorkers` once reported that a task had received a message that its producer had not
published. The payload was intact, and the checker later saw it consumed and acknowledged, so two records were out of
order. The likely cause, which was not reproduced: each clock estimate replaced the previous one, however slow its round
trips were, and an error above the link delay of 10 ms sorts a receipt before its publication. An offset now starts at
zero and changes only when a sample contradicts it, so it is exact for workers that share a clock.

## Virtual time is not reproducible

`TestEveryNewSessionFillsALongPath` failed in CI, and then in 69 of 229 repetitions. The causes were defects of
congestion control (`transport-sealed-packets.md`). With the same bound of 2 Mbit/s, the slowest of over 2,000 sessions now gets 5.7.

The radios are seeded, but each packet takes the next random number. So anything that changes the order or the size of
packets changes every later loss: the order of goroutines and `select`, random backoffs, and random TLS handshakes.
`synctest` controls none of these. Such tests are statistical, and need a measured margin.

To find the margins, a temporary patch of testify logged both operands of every comparison. Differences between the logs
of three runs also showed which tests are not deterministic. No test on the seeded simulator differed.

| Test | Finding | Change |
| --- | --- | --- |
| `TestFullDownlinkDoesNotSlowTheUplink` | 3 of about 5,000 runs missed 10 Mbit/s, because it included the growth of the windows. | It measures after 3 s, and requires 11. The worst of 6,390 runs is 11.7. |
| `TestProducerRetriesAfterBackpressure` | It reached 111 of its bound of 112, which depended on the random number of retries. | The bound is one message per retry. |
| The client's tests | They ran a bubble on several threads, which has crashed the race detector in other packages. | `virtualtime.RunTest`. |
| The property tests | No failure in 30,000 cases each. | None. |

The downlink test is a weak check of the discount for the delay of acks. Without that discount, the old test passed 20 of 20
runs, and the new one 3 of 5.

## Ports

Repeating the process tests on VMs whose ephemeral ports are 16384-32767 gave 3 failures in 17 runs.

- `furrow dev` chose ports from 10000 to 29999, so a client's socket could take the port of a restarting node. It now stays
  below 16000, and the test of the disk fixture replaces its stored ports. A node of the audit exited too, probably for
  this reason, but its log was lost.
- `--api HOST:0` took a free TCP port, and failed if that number was in use for UDP. It now tries another.

Afterwards 32 of 33 runs of `./test/...` passed, four at a time on 8 cores, and 66 of 66 audits, three at a time on 4 cores.
In the one failure, a node did not answer after the audit had restarted it. The likely cause is that a cluster of a
concurrent run took its port. That is not proven, because the log was lost. The audit now prints the log of a node that
has exited, and `portlease` keeps the ports of stopped nodes from other clusters.

## Slow hosts

The tests of `internal/testing/testbed` passed 60 of 60 runs, 49 of them on 4 cores and 9 on 3. On 2 cores,
`TestAllFaultsOnTwoWorkers` failed 3 of 4: 12 nodes with the race detector saturate them, and faults start up to 1.9 s late.
Its limits are unchanged.

## Duration

`.ci/run` took 13.4 minutes on 8 cores, and later, with more tests, 24 minutes on 32. More cores did not help, because most
tests were serial, and the packages of the process tests ran one at a time after everything else.

All figures below are single runs on a 32-core VM that other work shared, with load averages of 100 to 400 and up to 30% of
steal time. CPU times are therefore more reliable than elapsed times.

| Change | Before | After |
| --- | --- | --- |
| `t.Parallel()` in `test/e2e` | 1,072 s | 255 s on 12 cores, 191 s on 16 |
| `t.Parallel()` in `test/audit` | 579 s for its three serial tests | 108 to 141 s for all, on 8 cores |
| `t.Parallel()` in the simulator | Over 12 minutes | 158 s, for 637 s of CPU time |
| No race detector on `internal/node/...` | `replog`: 326 s of CPU time | 67 to 76 s |
| Concurrent jobs | The sum of the jobs | The slowest CPU group |

Two hazards came with the parallel e2e tests. The release hooks write to `bin/completions`, so `buildPackage` holds a
mutex. The tutorial test passes its URL to its shell, because `t.Setenv` excludes `t.Parallel`.

### CPU groups

Tests in real time need a CPU at the right moment but leave most of it unused: e2e used 5.4 of 16 cores, the audit 2.5 of 8
and the testbed 2.5 of 8. Deterministic work needs 3,000 s of CPU time, at any moment. Fixed core sets for both kinds would
leave that work about 8 cores, or 6 minutes. So `.ci/run-job` divides all cores among the tests in real time, and runs the
deterministic jobs on all cores with `SCHED_IDLE`. The separate sets keep a burst, such as a build or a browser, from
delaying another job's faults. Below 16 CPUs the testbed would get fewer than the 4 that it needs (see above), so jobs run one at a time.

One run from a clean clone, with a warm module cache:

| Job | Elapsed | Cores | CPU time |
| --- | --- | --- | --- |
| `test-testbed` | 263 s | 8 | 665 s |
| `test-unit` | 195 s | 8 | 460 s |
| `test-e2e` | 191 s | 16 | 1,034 s |
| `test-unit-386` | 162 s | 8 | 258 s |
| `test-audit` | 108 s | 8 | 272 s |
| `test-python`, `test-benchmarks` | 12 s | 8 | 23 s |
| `test-deterministic` | starved by the other work | idle time | 1,206 s |
| `test-deterministic-386` | starved | idle time | 606 s |
| `lint` | starved | idle time | 497 s |
| `cross-build` | starved | idle time | 491 s |
| `test-simulator-race` | starved | idle time | 163 s |

The total of 5,700 s is 3 minutes of 32 cores. The longest chain is the testbed's tests, which are serial, so they got a
group of their own after this run. The run passed, but took 10.8 minutes, for two reasons. The other work left the idle
jobs little time. And the jobs in real time started 278 s late: they depended on the installation of packages, and `make`
started them only when the next job ended. The installation now precedes all jobs.

With that layout, a clean clone of `653b3759` passed in 5 min 26 s, with 6,200 s of CPU time, a partly cold build cache, and some other work on the machine.
The longest jobs were the deterministic tests (326 s) and the testbed's (289 s).

`t.Parallel()` in the slowest tests of `internal/platform/wal` did not help. With the race detector on 3 cores, the package
took 396 s of CPU time, mostly in the kernel, against 143 s for the serial tests on 8 cores. They stay serial.

### The race detector

It needs two goroutines to find anything. No file under `internal/node` starts one, tests included, and the linter forbids
`sync`, timers and I/O in the state machines. What remains is state that two simulated worlds share, such as a package
variable. `test-simulator-race` looks for that with parallel trials of whole nodes. The packages with goroutines that the
state machines import, such as `executor`, keep the detector in their own tests, and the testbed's tests run real nodes with it.

### 32 bits

`GOARCH=386` runs the tests of every package except the process tests and the simulator, and two seeds of each of the
simulator's random trials. The whole simulator package ran out of its 4 GiB of address space with 32 parallel tests, so
the 32-bit jobs run 4 tests at a time, with a memory limit.
