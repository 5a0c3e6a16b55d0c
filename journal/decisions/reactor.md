# The transport on the event loop, and one processor

## Problem

With the runtime of a real node, `bbb3013` used 170 ms of CPU a second on `field_small`, and made 4,000 context switches a second. Half of that time was wakeups: a packet
passed from a reading goroutine to the loop, the runtime woke a second thread for each such handoff, and each of its timers and ordinary system calls woke its monitor thread.

## Roofline

A minimal program with a node's packets and fsyncs needs 6 ms a second, plus 36 µs for each wakeup: 32 ms if each event wakes it, and 14 ms on a tick of 5 ms. The state machines
need 12 ms in the simulator, where caches are warm, and task code 2. So **the limit is 46 ms without a tick, and 28 with one**. The testbed's radio and history add about 6 to each figure below.
The minimal program ran on a Xeon VM, and everything else on an EPYC VM.

## Design

| Part | Decision |
| --- | --- |
| Transport | A state machine without goroutines or locks. It flushes once, when the loop has nothing else to do or after 1 ms, so replies and acks share packets. The wire format is unchanged. |
| Inbox | Stays, because it puts heartbeats and urgent messages first and measures the lag. It yields after 5 ms, so that the loop reads the socket and acknowledges. |
| Handshakes | Stay on goroutines, behind `handshake.Handshaker`, because one takes a 32-bit processor 6 ms. Their packets pass the loop. |
| Waiting, on Linux | One `epoll` instance has the socket, a `timerfd` and the disk's ring. The loop waits for it in the runtime's poller, and makes only raw system calls. `Post` ends the wait through a deadline, without a system call. |
| Waiting, elsewhere | A channel and a timer of the runtime. A goroutine reads the socket. The same code runs in the virtual time of tests. |
| The API's UDP socket | Raw system calls too. The testbed cannot show that gain, because its radio always made them. |
| Processors | One, until the process uses 70% of a core, or a goroutine has delayed the loop by 15 ms. Then all, until it has used under 45% for 2 s, or for 30 s after such a delay. |
| Timer slack | A timer may wait for another event for a twentieth of the round trip, and at most 2 ms. |
| Tick | An eighth of the round trip, at most 5 ms, and only if that would save 8% of a core: on a slow processor, or with a high packet rate. Each urgent message suspends it for 160 ms. |

| Rejected | Why |
| --- | --- |
| The loop blocks in its own `epoll_wait` | An ordinary call wakes the monitor thread, and a raw one keeps the only processor from the handlers. |
| A goroutine per descriptor waits in the runtime's poller | That poller also wakes up for each sent packet, and cannot leave a socket out during a tick. |
| Arrival times from the kernel, to exclude the loop's delay from round trips | Timeouts would no longer follow a slow peer, and probes would add to its load. |

**A hazard of one processor.** The runtime preempts only while its monitor thread is awake, and that thread sleeps until the runtime's next timer. So a timer is always pending within 100 ms.
A handler that computes for long can delay the loop by that much, once in 30 s. Six nodes with handlers of 500 ms and a fade every 15 s had no false failover, and their other pipelines a latency p99
of 421 ms, against 417 with `bbb3013`.

**What changes for peers.** A loop that is blocked no longer acknowledges. It sent no heartbeats before either.

## Result

`e669eb85` against `6f0d0cec`, which is `bbb3013` on the same testbed, alternately on a 32-core VM that ran nothing else. The three benchmarks ran side by side, on 16, 4 and 12 cores.
The figures include all other changes up to that commit, among them [asynchronous commits](asynchronous-commits.md) and [local verdicts](local-verdicts.md). The first run of `bbb3013` had 4% of steal time.

| Benchmark | Figure | `bbb3013` | Now | Ratio | Target |
| --- | --- | --- | --- | --- | --- |
| `field_small --realistic-runtime --duration 50s`, seeds 901 to 903 | CPU time, s | 522, 519, 530 | 237, 200, 226 | **0.45, 0.38, 0.43** | 0.45; aim 0.33 |
| | Failover p50, ms | 637, 607, 602 | 545, 546, 536 | | |
| | Failover p99, ms | 885, 1,351, 995 | 818, 887, 913 | | |
| | Latency p50, ms | 588, 582, 588 | 596, 596, 606 | | |
| | Latency p99, ms | 1,154, 1,092, 1,118 | 1,244, 1,152, 1,126 | | |
| | Repair p99, s | 6.5, 4.7, 7.5 | 6.3, 5.1, 9.3 | | |
| | False failovers; largest RSS, MiB | 0, 1, 0; 61 | 0, 0, 0; 81 | | |
| An idle `furrow dev` | CPU per node, ms/s | 22.9, 17.7, 19.1 | 11.8, 9.6, 11.6 | **0.51, 0.55, 0.61** | 0.5: **missed** |
| | Context switches a second | 515 | 184 | | |
| `BenchmarkPublish`, thousands a second | One partition | 21, 32, 42 | 36, 39, 42 | | 0.95 |
| | Three | 30, 40, 43 | 40, 44, 48 | | 0.95 |
| `BenchmarkTaskRate`, thousands a second | In process | 131, 163, 164 | 184, 167, 193 | | 0.95 |
| | Go subprocess | 67, 89, 93 | 95, 116, 107 | | 0.95 |

The same comparison at an earlier commit, with seeds 811 to 813, gave 0.51, 0.47 and 0.42, and for the idle node 0.73, 0.56 and 0.57. Its failover p99 was 1,015, 834 and 1,076 ms against 798, 893 and 861,
and one of its three runs of `TaskRate` reached only 0.93. Between the two, the samples for the choice of processors moved from a ticker to the loop's own wakeups. That should have saved an idle node 20 switches
a second, but their number rose from 178 to 184; the cause was not traced.

Both testbeds run the emulated radio by a `timerfd`, so that a packet wakes one thread, as on a real socket. `field_half` with `--reduce-wakeups` was not measured.

## What each change gains alone

| Change | CPU | Method |
| --- | --- | --- |
| The transport on the loop | 0.97, 0.99, 0.98 | Simultaneous pairs of a fifth of `field_small`, with four processors and fsync on a goroutine. The monitor thread still polled, and the radio's timer handed each packet over. |
| [Asynchronous commits](asynchronous-commits.md) | 0.71 | After the transport had moved, on one processor |
| One processor | 0.91 to 0.95 | Left out of the whole: `field_small`, six seeds, side by side, with about 30% of steal time |
| Timer slack | 0.96 to 0.99; 0.88 | The same; and one run of eight nodes, whose switches fell from 761 to 607 a second |
| A tick of 5 ms at all times | 0.97 to 1.00; 0.83 | The same six; and that one run, against no slack, for 51 ms more latency. Steal time batches wakeups by itself. |
| A tick of 2.5 ms at all times | 1.00 | That run. It wakes the loop as often as the events do. |
| Huge pages for the heap, or also the executable | 1.02; 1.00 | One run of eight nodes. Not kept. |
| No delay that combines QUIC's writes, on one processor | 1.02 | The same. Not kept. |

The gains do not multiply: any one ordinary system call or handoff per event keeps the monitor thread or a second thread awake, so the last of them to go gets the credit.
**We expected far more from the transport alone.** Its worth is that it lets the others work, and that [the simulator runs it](simulated-transport.md).

The six runs also compare the tails under churn, in ms. The steal time makes all of them slow, and no variant is clearly better.

| Variant | Failover p99 | Latency p99 |
| --- | --- | --- |
| As adopted | 1,768, 1,765, 1,394, 1,031, 1,255, 1,128 | 1,870, 3,546, 2,238, 1,297, 1,356, 1,076 |
| Four processors | 968, 1,707, 1,751, 1,106, 1,072, 883 | 1,480, 2,529, 2,254, 1,282, 1,353, 1,068 |
| No timer slack | 1,702, 1,417, 4,726, 1,065, 1,004, 1,122 | 1,421, 2,162, 5,448, 1,290, 1,348, 1,072 |
| A tick at all times, except after urgent messages | 1,640, 1,746, 1,782, 1,281, 1,007, 901 | 1,780, 2,955, 2,884, 1,357, 1,345, 1,106 |

Four processors have the lower failover p99 in four of the six. That may be real: a host that deschedules the only running thread stops the whole node.

## Where the time goes

A fifth of `field_small` without churn, in ms per node and second, by `perf` on the CPU clock. Both versions ran at once on four cores of a host that other work saturated, which
slows the node's own code most: the ratio is 0.60 here.

| Part | `bbb3013` | Now |
| --- | --- | --- |
| The runtime's monitor thread | 26.5 | 2.5 |
| Kernel: `epoll`, `futex`, `timerfd` | 20.6 | 7.2 |
| Go scheduler and stack growth | 12.2 | 3.9 |
| Garbage collection | 6.2 | 1.0 |
| Kernel: UDP | 6.8 | 6.2 |
| Kernel: files, with the worker of `io_uring` | 3.4 | 3.8 |
| Transport | 10.6 | 10.6 |
| Data plane and executor | 11.3 | 13.2 |
| Control plane | 5.6 | 5.8 |
| API and QUIC | 5.9 | 6.7 |
| Event loop; WAL | 2.9; 3.1 | 4.1; 2.8 |
| Task code | 2.2 | 1.9 |
| The testbed's radio, disk and history; other | 8.1; 0.6 | 5.3; 0.1 |
| **Total**; context switches a second | **126**; 4,197 | **75**; 679 |

## What stands in the way of 0.33

- Wakeups are now a fifth of the time. The rest is flat: after the context switch (11%), no function has 3% of the samples, and the state machines take far longer than with warm caches.
  Only fewer messages per step, or a tick, reduce that. The tick costs more than the 33 ms that the guard on latency allows.
- QUIC's timers are the runtime's. They cause most of the remaining wakeups of the monitor thread, and 57 polls of 1 ms a second.
- An idle voter sends 40 heartbeats and 16 polls or their answers a second, and receives as many. Each costs about 60 µs.
- No copy was removed: `memmove` has 1% of the samples.

## Not measured

The tick has never started by itself in a measured run, because this processor is too fast for it; only its policy and its mechanism have tests. Nothing ran on an ARM board or on macOS. The
tests of the loop and the socket pass under `qemu-user` for both ARM architectures.

`overload` kept a `goodput_ratio` of 0.23 with all CPUs limited, in one run, against 0.28 to 0.43 before. The limit is relative to a node's own usual time, which no longer includes the wakeups that an overload saves.

## After a restart of a large fleet

Among 1,000 restarted nodes, the voters needed 10 to 22 s to hear each other, because every node dials every voter. By reading, a full endpoint refused other voters like anyone else, and a voter's own dials drew lots.
An endpoint now admits a peer that it dials itself beyond its limit, and dials for urgent messages go first. The fleet was not run again.
