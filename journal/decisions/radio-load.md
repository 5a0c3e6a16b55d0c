# The radio is the bottleneck, one node at a time

## Problem

The first `field_small` on an idle 32-core host ended with 1,451 messages undelivered. Latency rose from 0.6 s to over a
minute and never came back. No simulator seed had shown it: simulated links have no bandwidth limit.

A mast carries about 6 of its 20 Mbit/s on average. But placement counted tasks, not bytes, and preferred nodes that were
already peers. One mast owned 17 tasks and another followed 44 logs before any fault, against means of 8 and 17. After a few
losses those links were full, and three mechanisms then added to the load:

| Mechanism | Evidence | Fix |
| --- | --- | --- |
| A congested follower timed out and was replaced, which cost a repair | 3,945 replica set changes for 26 node losses | A follower that answers probes gets 4 s more |
| Repair writes that waited behind appends timed out and were sent again | 1.1 GB of repair for 1.2 GB of payload | No resend while they are queued; a delay-based window |
| A new owner asked every replica for the same 256 KiB each second | One restore took 55 s | A replica ignores a repeated read while its reply is queued |

Owners now also record the rate of their logs in the control state. Placement and rebalancing use that, and no longer prefer
peers. These changes were measured only together (`60abcd6`): no violation, p99 failover 6.4 s instead of 83 s, and
amplification 4.18 instead of 5.61.

## Checkpoint bytes against replay time

A checkpoint is due after *factor* times its size in inputs. A standby fetches those inputs at the first suspicion, unless the
interval exceeds a threshold; then it copies them all the time.

| Factor, threshold | Scenario | Failover p50 / p99, ms | Repair p99, ms | Log, delivery and repair bytes per payload byte |
| --- | --- | --- | --- | --- |
| 2, 768 KiB | `field_small` | 874 / 6,354 | 11,669 | 2.55, 0.42, 0.21 |
| 4, 320 KiB | `field_small` | 856 / 19,327 | 26,307 | 2.37, 0.72, 0.30 (from the next run, with early fencing) |
| 2, 768 KiB | `field_peak`, 80 s | replay ends at p99 1,093 | 3,454 | 2.50, 0.43, 0.07 |
| **3, 320 KiB** | `field_peak`, 100 s | replay ends at p99 773 | 4,366 | 2.38, 0.57, 0.05 |

Wrong guess: that factor 4 would relieve the masts. It doubles the untrimmed log, and at the churn of `field_small` repair
costs more than the checkpoints save. Factor 3 is a compromise that favors the peak scenario. The two `field_peak` rows also
differ in host load and other changes, and the first broke P1 (see [Failover time](failover-time.md)), so they show only a direction.

## More wrong guesses, at 600 nodes

- A log without a consumer needs a substitute as its second follower. Taking the least loaded of 12 nodes gave single
  drones 52 such roles and 17 Mbit/s of input, because substitutes are not recorded, so a chosen node never looked busier.
  With the better of two, the maximum is 28 to 32.
- The rebalancer visited 32 nodes per round, in turn, so a saturated node waited up to 90 s. It now starts with the busiest.

## Tighter balancing lost

We expected an even load to shorten catch-up, and tried moves from 1.12 times the mean load instead of 1.35, with loads
recorded at a change of 1.3 instead of 1.6. Each pair is one run, at the same time, on separate machines.

| Scenario, seed | Kept | Tighter |
| --- | --- | --- |
| `field_small` 103: failover p50 / p99, ms | 674 / 1,171 | 744 / 13,715 |
| `degraded_radio` 108 and 109: failover p99, s | 13.7 and 14.0 | 31.7, with four tasks still moving at the deadline; and 8.1 |
| `small_disks` 200 to 202: thousands of results, of 240 | 226, 217, 223 | 229, 186, 212 |

A move costs a repair on links that are already full. Only constants differed, so the variant has no commit.
