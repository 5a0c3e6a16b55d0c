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
