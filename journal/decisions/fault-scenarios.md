# Fault scenarios after the fixes of protocol 3

One run each on a 32-core VM, with the scenarios' own seeds and limits. The first three ran together, and so did the next two.

| Scenario | Commit | Busiest host | Outcome |
| --- | --- | --- | --- |
| `keyed_state` | `6157276` | 41% | Passed. |
| `out_of_range` | `6157276` | 46% | Passed; 16,385 spooled messages. |
| `small_disks` | `6157276` | 45% | **Failed** Liveness, P1 and P6. At the deadline, 306 of 240,333 results of one pipeline were missing. All tasks ran, and results still arrived at 240 a second, so they were probably only late. |
| `quorum_loss` | `6157276` | | Passed. |
| `overload` | `6157276` | 40% | Passed; goodput ratios 0.98, 0.17 and 1.69. |
| `gray_variant.sh all` | `6157276` | 38% | Passed, with a few seconds to spare. |
| `dropout` at half size, seed 4 | `6157276` | 99% | **Failed** with 43 violations. Results still arrived at 1,000 a second, but no submission was accepted in the minute after the faults. |
| The same | `005bf5f` | 96% | Passed, with a failover p99 of 32 s. |
| `field_half` | `005bf5f` | 96% | **Failed** P3 once: a task recovered from step 289, although it had a checkpoint at step 318. Failover p50 / p99 of 1,662 / 9,035 ms; 3,386 CPU seconds; 108 MiB. |
| The same | `37dd4cc` | 97% | Passed. 1,844 / 8,909 ms; 3,273 CPU seconds; 105 MiB. |

This host was saturated by 300 nodes, so the last two rows say nothing about failover time. The profiles of 12 nodes show no added
CPU time. Single runs cannot tell whether the fixes caused either failure.

## Both failures, traced

| Scenario | Commit | Busiest host | Outcome |
| --- | --- | --- | --- |
| `small_disks`, both commits together | `3cd1378` | 62% | Passed, with 8 s to spare. |
| | `005bf5f` | 61% | **Failed**: 35 of 240,340 results were missing at the deadline. |
| `dropout` at half size, alone | `3cd1378` | 100% | **Failed** with 44 violations. None of 190 submissions was accepted, and a join took 71 s. Two more runs, stopped early, looked the same. |
| The same, on another VM, with counters of control messages | `9da7ba8` | 96% | Passed. 74 of 177 submissions were accepted, and a join took 4 s. |
| `keyed_state`, `out_of_range`, `quorum_loss`, `gray_variant.sh all`; up to three at once | `c14c979` | 87% | Passed. |
| `overload`, partly beside unit tests | `c14c979` | 52% | Passed; goodput ratios 1.00, 0.11 and 1.55. |
| `small_disks` | `49acf56` | 35% | Passed. |
| `dropout` at half size, alone, on a third VM | `49acf56` | 99% | **Failed** with 13 violations: 5,353 of 376,410 results were missing at the deadline. 34 of 201 submissions were accepted, and a join took 16 s. |

Both commits drain `small_disks` at the same rate, and the busiest pipeline ends it alone at about 190 results a second. Its results are late, not lost.

In `dropout`, the voters' links overflowed with 3.4 GB of control messages. About 70% of the executed operations were resends that several voters
had proposed. That is HANG-59; its fix leaves 1.0 GB and 10%. The first host also lagged before any fault, so it may have been slower.
In the last run, all tasks ran at the end, and 497 pipelines were complete. The other three had a backlog before `yield_map`, whose cause was not traced.

That run also reported P3, as `field_half` had. The node's log shows a hot standby that replayed from an older checkpoint while the owner ran, and was promoted
8 s later. The checker compared its start with the checkpoint at its first step instead of at its restore, and [was corrected](changed-tests.md).

## What the fixes cost

`field_half`, seed 12, three alternating runs of each commit. All twelve passed.

| Host | Commit | Failover p50, ms | Failover p99, ms | CPU, s | RSS, MiB |
| --- | --- | --- | --- | --- | --- |
| 32 steady cores, 86 to 89% busy | `005bf5f` | 620, 617, 620 | 851, 802, 935 | 2,851, 2,823, 2,887 | 68, 67, 68 |
| | `67edb57` | 630, 624, 635 | 997, 841, 878 | 2,923, 2,911, 2,933 | 76, 70, 67 |
| A shared VM, 94 to 98% busy | `005bf5f` | 1,983, 788, 3,783 | 8,364, 11,761, 24,646 | 3,444, 3,499, 3,722 | 103, 106, 123 |
| | `49acf56` | 2,460, 4,564, 4,392 | 12,273, 48,520, 19,663 | 3,464, 4,326, 3,801 | 105, 123, 113 |

The fixes cost about 10 ms of median failover time and 2.5% of CPU. The shared VM first suggested a much larger regression.
But such a VM does not get its 32 cores: during one run of `dropout`, `/proc/stat` showed 7 to 46% of steal time, which the testbed counts as busy.

| `dropout` at half size, one after the other on that VM, with 30 nodes profiled | Outcome |
| --- | --- |
| `c15c46c` | **Failed** with 43 violations. It was behind before the first fault, and 232,072 of 376,446 results arrived. The rate still rose at the deadline. |
| `005bf5f` | **Failed** with 43 violations, and 357,344 of 376,402 results. Its steal time was not recorded. |

The profiles have the same shape. The origin of each message and the WAL's file pool add about 1% each.

## Scenarios at `0bb8189`

One run each on a shared 32-core VM, up to three at once.

| Scenario | Busiest host | Outcome |
| --- | --- | --- |
| `keyed_state`, `out_of_range`, `quorum_loss`, `overload` | Up to 72% | Passed. |
| `small_disks` | 49% | **Failed** with 5 violations: 91 of 240,341 results of one pipeline were missing at the deadline. All tasks ran, and results still arrived. |
| `gray_variant.sh all` | 26% | **Failed** with 42 violations: 4,009 of 108,247 results were missing at the deadline, and still arrived at 700 a second. |

In the gray run, 14 nodes were degraded as the CPU limit of the whole fleet ended, and about 160 tasks moved. Six masts followed 23 s later, each
with 750 ms of disk lag, and delivery nearly stopped for 20 s. The cause of that lag is not traced.

It is no regression. Two further pairs ran side by side, on a host that was 66 to 68% busy:

| Commit | Outcome | Degraded nodes |
| --- | --- | --- |
| `005bf5f` | **Failed** twice; 6,973 and 3,188 results were missing. | 26 and 25 |
| `b8451b3` | Passed twice, with 9 and 13 s to spare. | 22 and 23 |

## `dropout` at half size on steady cores

Three alternating runs of each commit, on 32 cores that were 91 to 95% busy. All six passed, and delivered every message. The failures above
thus needed a host that withheld CPU time.

| Commit | Failover p50, ms | Failover p99, ms | False failovers | CPU, s | RSS, MiB |
| --- | --- | --- | --- | --- | --- |
| `005bf5f` | 1,805, 1,428, 1,073 | 13,497, 10,134, 5,851 | 138, 85, 52 | 3,956, 4,000, 3,837 | 103, 100, 98 |
| `0f54287` | 1,334, 1,164, 1,342 | 7,634, 7,424, 6,854 | 57, 55, 44 | 3,926, 3,946, 3,940 | 103, 94, 98 |

## The last code

`field_half`, seed 12, three alternating runs of each commit, on 32 cores that were 88 to 94% busy. Every run delivered all messages.

| Commit | Outcome | Failover p50, ms | Failover p99, ms | CPU, s | RSS, MiB |
| --- | --- | --- | --- | --- | --- |
| `005bf5f` | **Failed**, passed, passed | 1,654, 624, 629 | 19,646, 811, 834 | 3,136, 2,958, 2,898 | 111, 75, 70 |
| `0c30724` | All passed | 643, 666, 641 | 1,113, 3,867, 876 | 3,053, 3,095, 2,937 | 78, 96, 70 |

Against the two valid runs of `005bf5f`, the fixes cost about 15 ms of median failover time and 4% of CPU. The p99 was higher in all three runs; the worst had
38 false failovers on a host that was 94% busy. In the failed run, the host withheld 123 s of CPU time, and the checker of `005bf5f` reported P1: a task ran step 225 anew in
epoch 117, although that step had been accepted. Its logs were not kept, so it is not traced.

At `2d85f62`, one run each on a shared 32-core VM, up to three at once:

| Scenario | Outcome |
| --- | --- |
| `keyed_state`, `out_of_range`, `quorum_loss`, `overload`, `gray_variant.sh all` | Passed. |
| `small_disks` | **Failed** with 5 violations: 590 of 240,345 results of one pipeline were missing at the deadline. All tasks ran, and 180 results a second still arrived. |
