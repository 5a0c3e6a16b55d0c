# Failures of `make test`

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
concurrent run took its port, which `make test` excludes. That is not proven, because the log was lost. The audit now
prints the log of a node that has exited.

## Slow hosts

The tests of `internal/testing/testbed` passed 60 of 60 runs, 49 of them on 4 cores and 9 on 3. On 2 cores,
`TestAllFaultsOnTwoWorkers` failed 3 of 4: 12 nodes with the race detector saturate them, and faults start up to 1.9 s late.
Its limits are unchanged.

## Duration

With empty build and module caches, `.ci/run` took 13.4 minutes on a shared 8-core host that already had Chromium. The steps before
the process tests run two at a time, and took 5.1.
