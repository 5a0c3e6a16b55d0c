# CPU per message

## Problem

`field_peak` should fit in 85% of 32 cores. That leaves about 37 ms of CPU a second for each node, which in that second
sends and receives about 100 payloads, answers them, and exchanges 50 heartbeats. Nodes used about 100 ms.
**The goal is missed:** they now use about 65 ms, or 50 with `--reduce-wakeups`.

## Roofline

A saturated node handles a 4 KiB transfer with its reply in 32 µs for both ends (`BenchmarkLoopbackRequest`), so the bytes
of a field node need about 3 ms a second. One at a time, the same exchange costs 137 µs. The difference is wakeups and
cold caches, and a field node is always in that state: it had 800 context switches a second. So CPU follows wakeups, and
fewer wakeups mean later delivery.

## Changes

The load is a third of `field_small` without churn: 20 nodes, 33 pipelines, 167 messages a second, on tmpfs. The goal is
0.73 cores. Other work shared the 8 cores, so each row is one pair of runs at the same time. Compare only within a row.

| Change | Node cores | Wakeups per node and second |
| --- | --- | --- |
| Sealed packets instead of QUIC streams, with one system call per train (not measured apart) | 2.05 to 1.66 | unchanged |
| Raw system calls for files on tmpfs, in the testbed only | 1.48 to 1.39 | monitor thread 331 to 154 |
| A `timerfd` instead of a Go timer in the emulated radio; not kept | 1.31 to 1.33 | other threads 543 to 500 |
| `--reduce-wakeups`: pinning and 2 ms of timer slack | 1.18 to 0.95 | other threads 534 to 246 |

- The second row saves the host's CPU, not a real node's, whose fsync must be an ordinary system call.
- `--reduce-wakeups` raised the median latency of the four-stage pipeline from 629 to 659 ms, so it stays off by default.
- We expected `timerfd` to halve the wakeups, because Go's poller rounds a timeout down to whole milliseconds and then
  sleeps again. The other timers of a node kept that cost.

`field_small` for 25 s with `--reduce-wakeups` used 2.9 cores for the nodes and 3.6 for the whole host, and the largest
RSS was 55 MiB. Ten times that is more than 32 cores.

## What is left

No function but the kernel's context switch (12%) has more than 3% of the samples. The event loop has 34% with its sends,
the Go scheduler 16%, receiving packets 10%, the emulated radio's receiving side 8%, the API 8%, the monitor thread 5%,
garbage collection 5%, the WAL 4% and task code 3%. Ack-only packets are down to 2%.
