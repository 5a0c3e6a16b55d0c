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

## A timerfd for the event loop

Each timer of the Go runtime also wakes the monitor thread, and wakes the poller twice, because its timeout is rounded down to
milliseconds. The event loop now waits for a `timerfd` in that poller. Four idle clusters of five nodes ran at the same time
for 10 s, on each of three 8-core VMs. The figures are per node.

| Build | CPU, ms/s | Context switches a second | CPU against `53e6b59` |
| --- | --- | --- | --- |
| `53e6b59` | 51, 56, 44 | 739, 797, 714 | |
| Parent | 38, 51, 35 | 467, 614, 477 | 0.75, 0.90, 0.81 |
| With the `timerfd` | 34, 40, 28 | 357, 511, 348 | 0.67, 0.71, 0.65 |
| And `GOMAXPROCS=1` | 20, 21, 16 | 142, 161, 132 | 0.38, 0.37, 0.36 |

The roofline is one switch per event, about 130 a second. The rest are threads that the runtime wakes to look for work when
one goroutine readies another. **Only `GOMAXPROCS=1` reaches the aim, and it is not the default.** With one processor we expect
an fsync or a busy handler to hold up the event loop for 10 to 20 ms, which the testbed cannot show, because its fsync is a sleep.

Under load the `timerfd` gains nothing. Three simultaneous pairs of a third of `field_small` without churn used 1.00, 0.99 and
0.99 of the parent's CPU. With `--reduce-wakeups` they used 1.00, 1.02 and 1.01, and the median latency was 7 to 10 ms higher:
a `timerfd` has no timer slack. Three consecutive pairs of `field_small` had 0.99, 0.98 and 1.12, on hosts that were 78 to 89% busy.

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
