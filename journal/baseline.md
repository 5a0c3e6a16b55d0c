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
