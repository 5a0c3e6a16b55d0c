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
