# Comparing with Flink, JetStream and Restate

## Problem

The target is a failover twice as fast as any tuned peer. The starting figures (Flink 1.5 s, JetStream 4.6 s) could not
support a ratio: they had 7 to 18 samples, JetStream's came from two faults, and each had its own load and end point.
Furrow's testbed emulates the radio inside the process, which no peer can use. `benchmarks/README.md` has the method
that replaced them. The figures before "Outcome" are from validation runs of one to three samples on 8 shared cores.

## Decisions

| Question | Chosen | Rejected, on paper unless it has a figure |
| --- | --- | --- |
| Driver | One Go program with one fault, clock and checker for all systems. | A driver per system: their definitions of recovery had already diverged. |
| Emulator | A library that holds namespaces by descriptor. Nothing is mounted, so a killed run leaves no namespace behind. | A daemon with named namespaces and a control socket, for each of 34 concurrent clusters. |
| Independence | A new cluster per fault, at about 12 s for Furrow and 19 s for JetStream. | Many pipelines per fault: they share one detection. |
| Flink's clusters | Reused after two warm-up faults. | New ones: starting one took about 25 s of CPU, and the spare would load its classes during the failover. |
| JetStream's stage | Stateless, as a lower bound. | Our own state recovery and ordering on top: that would measure our code, and could only add time. |
| Flink's end point | Any output of the new attempt. | The first new or checkpointed output. That is nearer to Furrow's guarantee, but depends on our source and sink. |
| Failover data | tmpfs for all. | One disk: JetStream's fsyncs would delay the other systems' clusters. |

## Surprises

- **Flink is faster than its starting figure:** about 1.0 s at a 500 ms timeout, and 1.5 s at 1 s. The job is smaller, the
  spare is warm, the slot manager's delay is removed, and a repeated output counts; these were not measured separately.
  In one sample, detection took 470 ms, and the spare's slot offer arrived 370 ms later. Timeouts under 500 ms were not tried.
- **JetStream has two modes:** about 0.75 s if the lost node led no Raft group, and 4.5-9.3 s otherwise. A median alone
  would only show which mode is more frequent on three servers, so the table lists the fast mode separately.
- **Furrow's delivery to the client varies more than its takeover.** In three traced samples, the first output committed
  572-592 ms after the fault, and reached the client 53, 113 and 242 ms later. The cause was not traced.
- **The emulator is not free.** With a 500 µs tick, the driver used about an eighth of a core per cluster, and the first
  plan of 50 clusters would have needed about 26 of 32 cores. The tick is now 1 ms, with 34 clusters.

## JetStream's publish window

One 2 s run each. No window was best in both columns, so the default is 2,048 messages, which is Furrow's 8 MiB.

| Unacknowledged messages per stream | 1 stream, messages/s | 6 streams |
| --- | --- | --- |
| 512 | 17,000 | 44,900 |
| 2,048 | 15,900 | 45,000 |
| 8,192 | 18,400 | 36,600 |

## Outcome

The results at `61b9556` meet the target on the link with fades, and miss it without them. Flink with
a timeout of 500 ms is the reason: it is a third faster than its starting figure. It also restarted 3 and 6 times without a
fault in about six minutes, and it still counts as the best peer. The comparison ran on four 8-core machines, each with
all systems and 26 faults per measurement; the samples were pooled.

| Failover p50 / p99, ms (false failovers) | Furrow | Flink, 500 ms | Flink, 1 s | JetStream |
| --- | --- | --- | --- | --- |
| With fades | 601 / 731 (0) | 1,059 / 2,554 (6) | 1,570 / 1,985 (1) | 5,997 / 9,232 (4) |
| Without fades | 540 / 644 (0) | 946 / 1,172 (3) | 1,433 / 1,603 (0) | 5,904 / 10,404 (0) |

## Three runs on 32 cores

`compare -run '^failover' -samples 100 -failover-timeout 9m` ran three times at `1e30a29`, for about 390 s each. CPU use
had a median of 35% and a maximum of 79%. The [results](../../docs/performance.md#peers) pool the samples.

| Failover p50 / p99 / max, ms (false failovers) | Furrow | Flink, 500 ms | Flink, 1 s | JetStream | Ratio of p99 to the better Flink |
| --- | --- | --- | --- | --- | --- |
| With fades, run 1 | 594 / 893 / 1,234 (0) | 1,060 / 2,037 / 2,530 (9) | 1,562 / 2,063 / 2,126 (0) | 5,560 / 11,900 / 12,414 (1) | 2.28 |
| Run 2 | 600 / 789 / 847 (0) | 1,060 / 1,351 / 1,483 (6) | 1,576 / 2,038 / 2,378 (1) | 5,475 / 12,270 / 14,926 (0) | 1.71 |
| Run 3 | 598 / 700 / 707 (0) | 1,077 / 3,042 / 3,348 (7) | 1,573 / 2,140 / 2,338 (0) | 5,968 / 9,419 / 9,567 (3) | 3.06 |
| Without fades, run 1 | 541 / 625 / 638 (0) | 926 / 1,096 / 1,135 (0) | 1,428 / 1,613 / 1,636 (0) | 5,950 / 10,279 / 12,884 (0) | 1.75 |
| Run 2 | 539 / 629 / 685 (0) | 927 / 1,119 / 1,143 (1) | 1,429 / 1,662 / 1,965 (0) | 5,735 / 10,834 / 12,923 (0) | 1.78 |
| Run 3 | 538 / 661 / 943 (0) | 932 / 1,115 / 1,246 (1) | 1,429 / 1,570 / 1,683 (0) | 5,930 / 9,517 / 9,785 (0) | 1.69 |

- **With fades, 100 samples do not decide the target.** The p99 is then the second slowest sample, and the ratio ranged
  from 1.7 to 3.1. The ratio of the medians to the faster Flink is stable, at 1.8 with fades and 1.7 without.
- Furrow's medians did not change. Its pooled p99 with fades is 867 ms, against 731 at `61b9556`. That earlier value lies
  within the range of these runs, so they neither show nor exclude a regression.
- Three JetStream clusters timed out with `output 0 is missing` before their fault, so runs 1 and 3 exited with status 1.
  New clusters supplied those samples. The cause was not traced. Furrow and Flink had no error.

## The same comparison at `279e66f`

The same command ran three times on 32 cores, for 376 to 396 s each. CPU use had medians of 32-37% and a maximum of 78%.

| Failover p50 / p99 / max, ms (false failovers) | Furrow | Flink, 500 ms | Flink, 1 s | JetStream | Ratio of p99 to the better Flink |
| --- | --- | --- | --- | --- | --- |
| With fades, run 1 | 600 / 834 / 1,060 (0) | 1,037 / 1,648 / 1,729 (5) | 1,529 / 1,976 / 2,364 (0) | 5,300 / 9,327 / 10,893 (1) | 1.98 |
| Run 2 | 594 / 826 / 828 (0) | 1,056 / 2,082 / 2,599 (6) | 1,571 / 2,193 / 4,440 (0) | 5,356 / 9,600 / 13,515 (2) | 2.52 |
| Run 3 | 602 / 709 / 710 (0) | 1,040 / 2,908 / 3,018 (9) | 1,543 / 2,365 / 2,430 (0) | 6,239 / 13,391 / 16,039 (0) | 3.34 |
| Pooled p50 / p99 | 598 / 826 | 1,045 / 2,712 | 1,549 / 2,364 | 5,666 / 13,353 | 2.86 |
| Without fades, run 1 | 545 / 654 / 711 (0) | 916 / 1,330 / 1,670 (1) | 1,417 / 1,579 / 1,811 (0) | 5,714 / 9,215 / 9,328 (0) | 2.03 |
| Run 2 | 546 / 670 / 689 (0) | 934 / 1,098 / 1,201 (0) | 1,437 / 1,625 / 1,712 (0) | 5,497 / 11,874 / 13,649 (0) | 1.64 |
| Run 3 | 540 / 658 / 681 (0) | 934 / 1,176 / 1,186 (4) | 1,442 / 1,772 / 1,991 (0) | 5,510 / 9,231 / 10,935 (0) | 1.79 |
| Pooled p50 / p99 | 543 / 670 | 926 / 1,201 | 1,431 / 1,714 | 5,582 / 9,551 | 1.79 |

Two JetStream clusters without fades timed out with `output 0 is missing` before their fault, so run 3 exited with
status 1. New clusters supplied those samples. Furrow and Flink had no error.

Before each of these runs, `f9dbbc5` ran only its Furrow measurements (`-run '^failover/.*/furrow'`), with no error or false failover:

| `f9dbbc5`; failover p50 / p99 / max, ms | Run 1 | Run 2 | Run 3 | Pooled p50 / p99 |
| --- | --- | --- | --- | --- |
| With fades | 589 / 740 / 927 | 592 / 727 / 730 | 595 / 711 / 758 | 594 / 730 |
| Without fades | 540 / 620 / 629 | 539 / 650 / 681 | 538 / 654 / 663 | 540 / 651 |

**`279e66f` is not faster on this workload.** Its pooled medians are 3-4 ms higher, and its p99 is 96 ms higher with fades
and 19 ms without. With fades, 4 of its 300 samples exceed 800 ms, against 1. The conditions differ: without the peers,
`f9dbbc5` ran at 8% CPU use. So these runs neither show nor exclude a regression of the tail.

## Adding Restate

Restate 1.8.1 runs one virtual object that counts per key. A separate driver measured it first, with all roles on each of five nodes.

| Setup, without fades | Faults | p50 / max, ms |
| --- | --- | --- |
| Defaults | 24 | 5,469 / over 40,000 |
| Gossip timeout of 200 ms and shorter retries; one fault in five also takes the controller | 60 | 1,042 / 2,956 |
| The same with a controller and a single metadata server that never fail; chosen | 8 | 944 / 1,166 |
| That with a gossip timeout of 400 ms | 8 | 1,185 / 1,252 |

- In one traced sample, detection took 280 to 350 ms, sealing and reconfiguring the log ended after 870, and the new leader started after 1,010.
- A gossip timeout of 150 ms declared live nodes dead, and a keepalive timeout of 250 ms moved leaders without a fault.
- Our first client repeated every overdue call each 100 ms, from before the partition had a leader. On a busy host, three clusters
  in a row then never answered. It now waits for a leader, and repeats only the oldest four calls that often.

## With the prepared takeover

Each run had one 8-core VM for 10 minutes, with `584005b` and the two changes that became `a2486a4` and `a3eae59`:

```sh
compare -cpus 16 -run 'failover/.*(furrow|flink-500|fading/flink-1s|lossy/restate-200)' -samples 100 -failover-timeout 10m &
compare -cpus 8 -run 'failover/fading/restate-400' -samples 100 -failover-timeout 9m
```

| Failover p50 / p99, ms (faults; false failovers) | Furrow | Flink, 500 ms | Flink, 1 s | Restate | Ratio of p99 to the best peer |
| --- | --- | --- | --- | --- | --- |
| With fades, run 1 | 520 / 618 (100; 0) | 1,161 / 3,007 (68; 3) | 1,635 / 2,175 (65; 0) | 1,398 / 1,908 (19; 0) | 3.09 |
| Run 2 | 523 / 653 (100; 0) | 1,165 / 2,836 (71; 5) | 1,653 / 2,285 (64; 0) | 1,490 / 1,781 (19; 0) | 2.73 |
| Run 3 | 519 / 755 (100; 0) | 1,180 / 3,868 (67; 4) | 1,654 / 4,046 (62; 0) | 1,530 / 4,879 (18; 2) | 5.12 |
| Without fades, run 1 | 484 / 550 (100; 0) | 954 / 1,427 (79; 2) | | 1,055 / 3,674 (44; 1) | 2.59 |
| Run 2 | 485 / 557 (100; 0) | 992 / 1,447 (78; 1) | | 1,031 / 1,465 (44; 0) | 2.60 |
| Run 3 | 494 / 588 (100; 0) | 979 / 1,431 (78; 1) | | 1,093 / 2,982 (43; 2) | 2.43 |

Restate had a gossip timeout of 400 ms with fades, and 200 ms without. No cluster failed. Furrow's slowest samples were 645, 759 and
776 ms with fades, and 610, 567 and 648 without.

**Each run meets the target, but the ratios favor Furrow in two ways.**

- The peers have fewer than 100 samples, so their p99 is their slowest. The ratio of the slowest samples is 2.96, 2.35 and 4.98 with
  fades, and 2.34, 2.55 and 2.21 without.
- Median CPU use was 67, 78 and 74%, and the peers suffer more from that. At 35%, Flink had 926 / 1,201 ms without fades. Against that
  p99 the ratios are 2.18, 2.16 and 2.04; against its best run there, 1,098 ms, they are 2.00, 1.97 and 1.87.

A first attempt also ran JetStream, and Restate at 200 ms with fades. We ended it after 3 minutes, because median CPU use was 82 to 94%.
Furrow had medians of 505 to 552 ms and at most 841. JetStream had 6,473 ms with fades and 4,790 without, in 37 faults, and one of its
clusters never started. Restate at 200 ms had a median of 1,539 ms in 11 faults with fades, and once did not recover in 40 s.
