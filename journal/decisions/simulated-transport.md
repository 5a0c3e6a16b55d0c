# The node's own transport in the simulator

## Problem

The simulator had a second transport of 550 lines, which moved byte counts. Each rule had to be written twice, and the model lacked the payloads
of probes, ack delays, reordering and the spacing of dials. Its timers ran on time however busy a host was. It predicted neither the size nor the
duration of the collapses on real processes.

## Design

Once the transport was [a state machine](reactor.md), `Link.HasTransport` could run it, with real bytes. The model is deleted.

| Part | In the simulator |
| --- | --- |
| Socket | The radio's queues, loss and mesh, per packet. Up to six packets of a write arrive together, as on the testbed. |
| Handshake | `handshake.Handshaker` with the flights, sizes, retries and timeouts of the real one, but no keys. It has no limit on concurrent handshakes. |
| Cipher | Adds a tag of 16 bytes. |
| Event loop | An event takes no virtual time, but the next one waits for the CPU time that it has charged: timers, packets and acks too. |
| Ideal link | Stays, for the tests that need exact timing and for fleets of thousands. It shares package `inbox` with the transport. |

The transport needed three changes to be deterministic: an ordered list of peers, a seeded source for its jitter, and the loop's clock. `SetAddress` now
stores only a string, so that 600 hosts do not have 360,000 peer records. A saturated 24-node experiment takes about 1.4 times as long as with the model.

## The collapse of `narrowband`

`go test ./internal/testing/simulator/experiment -run XXX -bench Scenario -benchtime 1x -scenario $PWD/scenarios/narrowband.yaml -no-churn -seed-offset N`, for N = 0, 1, 2.
The rules were taken out by the replacements in `test/defects/scarcity_test.go`, which `make defects` plants against `TestNarrowbandFleetDoesNotCollapse`.

| Without | Sent, MB | Failover p50, s | Failover p99, s | Latency p99, s | Delivery after the load, s |
| --- | --- | --- | --- | --- | --- |
| Nothing | 44, 45, 42 | 3.3, 3.2, 3.2 | 4.4, 4.8, 5.6 | 4.6, 7.4, 5.7 | 4, 1, 3 |
| The time scale, the rules for retries, and the budget for optional work | 76, 75, 78 | 3.6, 3.6, 3.9 | 6.8, 6.9, 10 | 7.0, 6.2, 9.5 | 2, 2, 3 |
| The budget for probes and copies, and the rate limit | 136, 132, 139 | 4.4, 5.1, 5.3 | 15, 18, 15 | 18, 19, 34 | 3, 2, 3 |
| Those two and the time scale | 161, 174, 179 | 5.8, 7.6, 9.0 | 21, 26, 32 | 20, 24, 34 | 2, 3, 7 |
| **All of them** | **243, 448, 641** | 5.8, 6.3, 11 | **19, 108, 75** | **29, 90, 95** | 2, **not in 60, not in 60** |
| Real processes with all rules, and with churn; seeds 12 to 14 | 59 in one | 3.2, 3.2, 2.8 | 6.4, 4.1, 4.7 | 7.8, 4.9, 4.8 | |
| Real processes of `bbb3013` | | 105 | 148 | 110 | Not in 60 |

As on real processes, no single omission collapses the fleet. The collapse is milder than that of `bbb3013`: the replacements leave the changes of the log and
of the clients, the simulator has no churn, and its clients are a model.

## What the real transport found

| Test that failed | Cause | Fix |
| --- | --- | --- |
| `TestFleetThatIsShortOfCPUKeepsDelivering` | A handler's time was measured on the loop, so it included the waits for it. A busy node took them for the cost of a replay: more checkpoints, and smaller batches. | The executor measures `Result.CallDuration`. At 0.6 of the usual CPU, 40 and 35 results a second became 97 and 118, of 200. |
| `TestSlowWritesKeepTheirFollowers` | The minimal windows of three paths keep a narrow uplink's queue full. After a second, each path took that queue for its own length, and from then on overflow for radio noise, so the rate limit was forgotten. | A standing queue lowers an existing limit, and no path is rebased within 3 s of an overflow of the uplink. See below. |
| `TestEachOfThreeOwnersWithAWeakLinkIsDegraded`, after that fix | The monitor had seen a weak link only by its full queue. | The lag counts twice on a link that no longer carries what the node has sent before, nor 384 KiB/s. Without the second condition, a node was degraded for copying state at 1 MiB/s. |
| `TestOwnerIsReplacedForEachGrayFault/slow_cpu` | A starved standby never learned of its replacement, and kept a consumer for the whole fault. | A degraded standby is not preferred. |
| `TestFailedRouteToSeveralPeersIsRelayedOnlyIfItLasts` | `CountSilentPeers` missed the peers without a session. | They count. |

Bytes offered as a multiple of the link, and the longest silence, for saturating flows at a round trip of 40 ms:

| Link; flows | Before | A standing queue is any delay above the target | It is one packet's airtime more | And no rebase after an overflow |
| --- | --- | --- | --- | --- |
| 256 kbit/s; 3 | 2.41; 4.4 s | 0.93 | 2.13; 1.5 s | **0.88; 0.2 s** |
| 512 kbit/s; 3 | 2.09; 0.5 s | 0.60 | 0.92; 0.1 s | **0.92; 0.1 s** |
| 800 kbit/s; 2 | 1.32; 0.2 s | 0.95 | 0.98; 0.1 s | **0.98; 0.1 s** |
| 800 kbit/s; 3 | 1.81; 0.5 s | 0.96 | 0.98; 0.1 s | **0.98; 0.1 s** |

It changes `narrowband` by less than the seeds do, because that load has few standing queues.

**Wrong guess.** We first blamed the low goodput on a lag that the inbox no longer showed, and reported a loop that is never idle as lagging. That gained nothing (40 and 34).

## The open misses of scarce radios

| Miss | What the simulator shows |
| --- | --- |
| 1% loss stops a pipeline at 15 of 20 Mbit/s | The transport alone carries 18.9 Mbit/s of payload, against 19.1 without loss. The pipeline gets 218 to 229 results a second against 279. With 200 ms of the commit rate in the log's window instead of 100, it gets 242 to 249. That lengthens the tail that a failover copies, and was not adopted. |
| 10% less at a round trip of 240 ms | The transport alone carries 17 Mbit/s. But `boundGrowth` held the windows of a bursty sender at 128 KiB. Its floor now grows with the round trip, up to fourfold: 2.33 to 2.46 results a second, the mean of six seeds, and the same as without any bound. A third of `degraded_radio` has a latency p99 of 7.2 to 9.8 s instead of 10.9 to 11.6. Not repeated on real processes. |
| The same | An initial window of 384 KiB gives 6.4 to 7.2 s there, but triples the first burst on a narrow link. Not adopted. |
| `narrowband` sends over 100 packets per node and second | It still sends about 120, at an amplification of 18.9 to 19.7. Acks and probes are a tenth of the bytes. Nothing was tried. |

## Left

- On 256 kbit/s, a handshake beside a saturating flow timed out twice before the queue was drained. Handshakes bypass the rate limit, and have no priority in the radio's queue.
- The simulated loop has neither timer slack nor a tick, and packets cost no CPU time.
