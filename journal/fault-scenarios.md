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
