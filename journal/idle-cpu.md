# CPU of an idle node

## Problem

Five idle nodes of `furrow dev` made about 4,000 context switches a second. Each heartbeat was an ordinary system call at
both ends. Such a call wakes the Go runtime's monitor thread, which then polls until the process is idle again.

## Raw socket calls

The node's socket never blocks, so `udpbatch` now calls `sendmsg` and `recvmsg` raw, and still waits in the runtime's
poller. Three idle clusters ran at the same time on 32 cores that other work overloaded. Each cell has two consecutive
intervals of 20 s, summed over five nodes. Only the ratios are meaningful.

| Build | CPU, ms/s | Voluntary context switches a second |
| --- | --- | --- |
| `53e6b59` | 160, 121 | 3,928, 4,175 |
| `590dce4` | 161, 124 | 3,966, 4,200 |
| `590dce4` with raw calls | 110, 92 | 2,045, 2,271 |

That is 0.69 and 0.76 of `53e6b59`. **The aim of 0.4 is missed.** The testbed cannot show this gain, because its emulated
radio already made raw calls. The API's socket and writes to link-local addresses still use package `net`.

## What the fixes after `53e6b59` cost under load

One simultaneous pair of `field_small` without churn, for 40 s, with the host at 63% and four nodes of each run profiled.

| | `53e6b59` | `e6b0280` |
| --- | --- | --- |
| `cpu_seconds` | 191.9 | 196.5 |
| `latency_ms` p50, p99 | 558, 899 | 558, 880 |
| `radio_amplification` | 3.62 | 3.62 |
| Mean and peak RSS, MiB | 35.2, 53.2 | 37.0, 54.5 |
| Bytes passed to write calls, kB per node and second | 1,196 | 1,482 |

A second pair, with `590dce4`, no profiling and the host at 70%, had 166.2 and 173.0 `cpu_seconds`, a mean RSS of 34.9 and
36.8 MiB, a peak RSS of 51 and 53 MiB, and at most 64 and 76 MiB on a disk.

The additional bytes are probably the WAL's page padding. The kernel wrote whole pages before too, so the figure overstates
the cost to the medium, which was not measured. The executable grew by 0.9 MB; the rest of the RSS is unexplained.

## Not tried

The loaded profile is flat: the Go scheduler has 16% of the samples, allocation 8%, garbage collection 5%, the WAL's writes
4%, ack-only packets 2.6% and sending heartbeats 1.8%. Most allocated bytes are copies: `bytes.Clone` 24%, `platform.Encode`
19%, reassembly 10% and decoding log entries 8%. 54% of the packets are below 300 bytes.
