# The baseline

The tag `baseline` is commit `35a9206`: the first version on which `field_small` broke no promise, before any work on
failover time. It has QUIC streams between nodes, and takes over a log only after the assignment. It is on a side branch,
because two fixes that `make test` needed were written after speed work had begun on main.

`field_small`, seed 2, one run on an 8-core EPYC VM that was 87% busy, with data on tmpfs:

| Field | Value |
| --- | --- |
| `violations`, `unrecovered_tasks`, `unavailable_tasks` | 0, 0, 0 |
| `failover_ms` p50 / p99, 252 samples from 26 node losses | 968 / 8,666 |
| `latency_ms` p50 / p99 | 758 / 3,674 |
| `catch_up_ms` p99 | 13,590 |
| `repair_ms` p99 | 12,189 |
| `false_failovers` | 1 in 111 fades |
| `radio_amplification` | 4.29 |
| `peak_rss_bytes` | 82 MiB |
| CPU of all nodes | 6.2 cores |

[Radio load](radio-load.md) tells how the version before it collapsed.

## Against the baseline

`field_half`, seed 12, alternately on 32 cores, with `--reduce-wakeups`. No run broke a promise.

| Run | Failover p50 / p99 / max, ms | Latency p99 / max | Repair p99 | False failovers | CPU s |
| --- | --- | --- | --- | --- | --- |
| Baseline 1 | 797 / 1,484 / 1,677 | 1,244 / 2,823 | 3,272 | 2 | 2,596 |
| `3129ad9` 1 | 666 / 929 / 1,087 | 1,076 / 8,765 | 4,010 | 0 | 1,724 |
| Baseline 2 | 785 / 1,317 / 1,566 | 1,231 / 2,266 | 3,383 | 2 | 2,473 |
| `3129ad9` 2 | 651 / 900 / 1,003 | 1,022 / 2,454 | 4,098 | 0 | 1,852 |
| Baseline 3 | 774 / 1,269 / 1,821 | 1,198 / 2,414 | 3,133 | 0 | 2,318 |
| `3129ad9` 3 | 643 / 920 / 1,394 | 1,047 / 2,162 | 4,425 | 0 | 1,777 |

Repair is slower; it now waits for the failover. The latency of 8,765 ms was not traced.

## The same comparison at `1e30a29`

Each commit ran its own `furrow-testbed run scenarios/field_half.yaml --reduce-wakeups`. No run broke a promise, had a
false failover, or left a task unavailable. Each had 58 node losses and 503 to 522 failovers.

| Run | Failover p50 / p99 / max, ms | Latency p99 / max | Catch-up p99 / max | Repair p99 | RSS; disk, MiB | CPU s |
| --- | --- | --- | --- | --- | --- | --- |
| Baseline 1 | 777 / 1,310 / 1,580 | 1,232 / 2,756 | 3,968 / 40,261 | 3,137 | 89; 68 | 2,578 |
| `1e30a29` 1 | 643 / 826 / 935 | 1,004 / 1,796 | 2,747 / 5,020 | 3,511 | 60; 88 | 1,744 |
| Baseline 2 | 798 / 1,594 / 2,251 | 1,349 / 3,357 | 4,272 / 6,320 | 3,460 | 84; 76 | 2,612 |
| `1e30a29` 2 | 636 / 923 / 1,281 | 1,006 / 2,396 | 2,900 / 7,900 | 3,691 | 58; 84 | 1,762 |
| Baseline 3 | 790 / 1,219 / 1,992 | 1,213 / 2,482 | 3,844 / 28,731 | 3,270 | 84; 64 | 2,429 |
| `1e30a29` 3 | 642 / 950 / 2,067 | 1,016 / 2,195 | 2,955 / 9,078 | 3,857 | 58; 88 | 1,848 |

The median failover p99 is that of `3129ad9`. Repair is still 13% slower than the baseline's, and the fullest disk holds
about 20 MiB more. The failover of 2,067 ms was not traced.

## The same comparison at `279e66f`

The command and the order are the same. Each run had 58 node losses and 491 to 524 failovers. **The first run of each
commit saturated the CPUs**, and the baseline's failed.

| Run | Failover p50 / p99 / max, ms | Latency p99 / max | Catch-up p99 / max | Repair p99 | RSS; disk, MiB | CPU s |
| --- | --- | --- | --- | --- | --- | --- |
| Baseline 1 | 3,253 / 14,051 / 38,785 | 36,038 / 49,996 | 65,330 / 80,154 | 14,496 | 143; 84 | 3,333 |
| `279e66f` 1 | 6,124 / 55,231 / 80,156 | 124,755 / 146,980 | 118,850 / 126,885 | 33,605 | 78; 136 | 3,359 |
| Baseline 2 | 803 / 1,356 / 1,952 | 1,270 / 2,996 | 4,400 / 17,986 | 3,595 | 86; 80 | 2,623 |
| `279e66f` 2 | 642 / 861 / 1,015 | 1,007 / 1,862 | 2,674 / 3,115 | 3,739 | 58; 84 | 1,708 |
| Baseline 3 | 780 / 1,413 / 1,517 | 1,308 / 3,922 | 4,083 / 43,392 | 3,387 | 94; 72 | 2,401 |
| `279e66f` 3 | 640 / 892 / 1,482 | 1,008 / 2,240 | 2,571 / 3,057 | 3,599 | 59; 88 | 1,713 |

| Run | Amplification | Cores | False failovers | Violations | Unavailable tasks | Peak CPU use | vCPU wait for the host, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Baseline 1 | 4.82 | 18.5 | 16 | 4 | 0 | 100% | 82 |
| `279e66f` 1 | 5.03 | 19.5 | 10 | 0 | 2 | 100% | 301 |
| Baseline 2 | 3.90 | 21.7 | 1 | 0 | 0 | 93% | 309 |
| `279e66f` 2 | 3.76 | 14.0 | 2 | 0 | 0 | 75% | 146 |
| Baseline 3 | 3.90 | 19.8 | 1 | 0 | 0 | 80% | 6 |
| `279e66f` 3 | 3.76 | 14.1 | 0 | 0 | 0 | 59% | 1 |

Cores are CPU seconds over the measured time: 180 and 172 s in the first runs, and about 121 s in the others.

- The saturation was not traced, and the logs were not kept. It affected both commits in consecutive runs, which suggests
  the shared host. The vCPU wait does not confirm that: it was highest in baseline run 2, whose figures are normal.
- In run 1, `279e66f` delivered every result, with a median latency of 44 s. The baseline left 110 results undelivered.
  Its first violation was of liveness: a consumer failed with `CONFLICT` on trimmed results. We did not read the other three.
- In runs 2 and 3, the failover p99 is within the range of `1e30a29`, and the catch-up p99 is below it (2,747-2,955 ms).
  The slowest catch-up fell from 5.0-9.1 s to 3.1 s. Repair is 4-6% slower than the baseline's.

## The same comparison at `a5a7d9a`

We first wrote 48 GiB of the fresh machine's memory, and no run saturated. So first-touch page faults may explain the first runs above.

| Runs 1, 2, 3 | Baseline | `a5a7d9a` |
| --- | --- | --- |
| Failover p50, ms | 783, 824, 765 | 634, 645, 644 |
| Failover p99, ms | 1,437, 1,691, 1,287 | 846, 855, 906 |
| Catch-up p99, ms | 4,069, 5,813, 3,303 | 2,900, 2,854, 2,821 |
| Repair p99, ms | 3,196, 3,586, 3,257 | 3,777, 3,796, 3,599 |
| False failovers | 0, 15, 0 | 3, 1, 0 |
| Largest RSS, MiB | 84, 84, 82 | 58, 59, 63 |

## The same comparison at `3030af7`

Seeds 71 to 73. Other tenants delayed this machine's CPUs, most in the first runs.

| Runs 1, 2, 3 | Baseline | `3030af7` |
| --- | --- | --- |
| Time that the CPUs waited for the host, s | 1,405, 556, 239 | 466, 346, 95 |
| Violations | **7**, 0, 0 | 0, 0, 0 |
| Failover p50, ms | none, 837, 815 | 665, 648, 649 |
| Failover p99, ms | none, 1,516, 1,592 | 988, 898, 928 |
| Catch-up p99, ms | none, 5,562, 6,728 | 3,366, 2,672, 3,114 |
| False failovers | none, 0, 1 | 0, 0, 0 |

The median p99 is 73 ms above that of `a5a7d9a`. A direct comparison on a quiet host, with the same seeds, shows no difference beyond the noise.

| Runs 1, 2, 3; no violation and no false failover | `a5a7d9a` | `3030af7` |
| --- | --- | --- |
| Failover p50, ms | 644, 638, 643 | 644, 643, 646 |
| Failover p99, ms | 854, **1,038**, 912 | **1,016**, 889, 918 |
| Catch-up p99, ms | 3,043, 3,341, 3,020 | 3,047, 2,418, 2,919 |
| Control messages, thousands | 1,127, 1,191, 1,112 | 901, 932, 886 |
