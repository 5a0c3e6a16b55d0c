# WAL commits without a goroutine

## Problem

The testbed ran a node on one processor, and replaced an fsync with a sleep. A real node has several, and blocks a thread in each fsync.
That wakes the runtime's monitor thread, which hands the processor to another thread and then polls. `--realistic-runtime` restores both:
the daemon finds four processors and chooses its own settings, and file calls wait in the kernel.

`afdec1ba` is the product of `bbb3013` with that flag. On three cores of a shared host, with `flash_wear` on tmpfs, a node used **122 ms of CPU a
second** (124 in a run of 25 s), made 73 fsyncs and wrote 1,040 kB a second, and had a latency of 582 ms at p50 and 930 at p99.

## Roofline

A commit needs one system call from the loop and one wakeup of it. Some thread must also wait for the device, once for the data and once for its cache flush.

## Options

| Option | Assessment |
| --- | --- |
| `pwrite` on the loop, and Linux AIO for the fsync | Rejected on paper. A write to the page cache can wait for the journal or for writeback, for a second on an SD card. `io_submit` performs a buffered write itself. |
| `O_DIRECT` | Rejected on paper. `Store.Get` reads on the loop, and would then wait for the device. |
| One `io_uring` write with `RWF_DSYNC` | Not built. It would save a request, but depends on each file system honoring that flag. |
| **One `io_uring` chain of write, `fdatasync` and `statx`** | Chosen. A kernel worker runs all three, and a successful write has no completion. |

- `IOSQE_ASYNC` keeps the kernel from trying the write within the submission, so that call is raw and cannot wait for the disk. Completions are read from shared memory.
- `statx` is the [check of the path](../bugs/deleted-wal-files.md) that precedes each acknowledgement.
- The `fdatasync` always completes, because [some kernels hide its failure](../bugs/ignored-fsync-failure.md) otherwise. The figures below are from before that.
- Skipping a completion needs Linux 5.17. Older kernels, macOS, `qemu-user` and seccomp filters that refuse `io_uring` keep the goroutine.
- The goroutine also takes each commit that starts a segment or needs more spare files, and repeats one that was short, canceled or out of space.
  Any other error ends the node, as before. The kernel cancels a chain if its submitting thread exits.
- The ring is our own, about 160 lines for one chain at a time, because the submission must be a raw system call.

## What it gains alone

All figures are from six runs on a quiet 32-core EPYC VM, with ext4 on a virtual disk. `BenchmarkPacedCommit` writes 4 KiB, 5 ms after the previous commit. Its
CPU time includes that of the `io_uring` worker and of the timer, but not that of the kernel's other threads.

| Median (range) | CPU per commit, µs | Context switches | Commit time, µs |
| --- | --- | --- | --- |
| Goroutine, 4 processors | 515 (419 to 547) | 12.3 | 582 |
| Goroutine, 1 processor | 418 (368 to 472) | 10.4 | 560 |
| `io_uring`, 4 processors | 326 (246 to 359) | 8.1 | 518 |
| `io_uring`, 1 processor | 323 (259 to 355) | 8.0 | 522 |

A whole node gains more, probably because the monitor thread polls for as long as the node then works. These are simultaneous pairs of `flash_wear` for 25 s with
`--realistic-runtime`, after the transport had moved to the loop and the daemon chose one processor:

| Storage | CPU against the goroutine | Median | Latency p50 |
| --- | --- | --- | --- |
| ext4 | 0.86, 0.74, 0.75, 0.76, 0.76, 0.66 | **0.76** | -7 ms |
| tmpfs | 0.85, 0.70, 0.69, 0.70, 0.77, 0.71 | **0.71** | -6 ms |

`BenchmarkPublish` with one partition on tmpfs, where nothing waits, reached 39,800 messages a second against 41,000 with the goroutine (means).
Nothing was timed on ARM or on an SD card. Under `qemu-user` the tests of the ring skip, so it has not run on ARM at all.

## The testbed's model

`fsync_delay` is a timer of the loop, after which the real chain runs. That is one wakeup of the loop more than on a real node, and on tmpfs fewer of the worker.
The first version wrote the data on the loop. On ext4 that ordinary call woke the monitor thread, and the ratio was 0.92 instead of 0.76.

## Allocations and the collector

Each row is the mean of six simultaneous runs of `flash_wear` for 25 s, on one processor and before the transport moved to the loop. Single pairs differ by up to 6%,
so these gains are close to the noise.

| Change alone | CPU | Largest RSS, MiB |
| --- | --- | --- |
| None | 1 | 55 |
| The latest 1.5 MiB of entries are read from memory | 0.98 | 57 |
| A budget of 52 MiB instead of 36, which a small heap may fill with `GOGC` 400 | 0.98 | 75 |
| That budget, and `MADV_COLLAPSE` on the heap and the executable; not kept | 0.96 | 77 |

- Standbys and followers read about 100 entries a second that had just been written. The cache keeps the slices that `Put` was given, so it copies nothing.
  In a profile, the WAL's reads fell from 8.5% of the allocated bytes to 2.5%, which is about what compaction copies.
- A larger heap now keeps at least half its size as garbage instead of a quarter. The largest RSS of `field_small` is 79 to 80 MiB. `field_half` was not run.
- Huge pages gained 18% on a Xeon VM in a prototype, and under 2% here. We did not check which ranges this kernel collapsed. Collapsing can stall a process.
- The largest remaining allocations are the encoding of sent messages (20% of the bytes), reassembly (14%) and the decoding of entries and outputs (18%). Decoding without
  a copy gained 2% in a prototype, and would double the generated decoders, so it was not built. A new goroutine for each batch of steps spends 1% on growing its stack.
