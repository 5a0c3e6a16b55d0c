# Large steps

## Problem

A step with 1,000 outputs of 100 kB caused false failovers, and each successor repeated it. One callback encoded and
stored the whole record. Each reader decoded it in one callback, and a subscriber that was a replica did so for every delivery.

## Options

| Option | Outcome |
| --- | --- |
| Only a limit of about one message | Rejected: tiling a large image is an ordinary step. |
| A new record kind for each output | Rejected: nodes of `53e6b59` could not read it during an upgrade. |
| Repeat `Record.step` for each output | Chosen. Protobuf merges the occurrences, so old nodes read it, and new ones decode one output at a time. |

The writer assigns all indexes at once, and appends entries while less than 4 MiB is uncommitted. A feed delivers a record
while reading it, unless a failover may have cut it short. References work only for records of about 16 MiB or less, so
larger ones cross the network once more. A step is limited to 128 MiB and 100,000 effects. A batch of larger results
restarts its instance, which then begins with batches of one step.

## Measurements

Five nodes on loopback, a busy machine, two Python stages, three steps, one run each.

| Outputs per step | Version | Result | Failovers | Largest peak RSS |
| --- | --- | --- | --- | --- |
| 1,000 × 100 kB | `53e6b59` | Not acknowledged within 15 s | 5 | 1,263 MiB |
| 1,000 × 100 kB | New | Delivered in 3.4 s | 0 | 256 MiB |
| 100,000 × 10 B | New | Delivered in 5.5 s | 0 | 180 MiB |
| 1,000 × 300 kB | New, size checked after decoding | `TOO_LARGE` | 0 | 601 MiB |
| 1,000 × 300 kB | New, size checked in the frame header | `TOO_LARGE` | 0 | 30 MiB |

## Longest callback

Nine simulated nodes, from the publish to the last result. The condition of `World.RunUntil` read the thread's CPU time and
the allocated bytes between any two events, except around the handler, which a process runs off the loop. The machine was
busy, so the ranges cover a stateless and a stateful task; the bytes repeat.

| Outputs per step | CPU time | Allocated |
| --- | --- | --- |
| 100 × 100 kB | 6 to 21 ms | 31 MiB: a subscriber reads a referenced record at once, up to about 16 MiB |
| 300 × 100 kB | 4 ms | 8.6 MiB |
| 1,000 × 100 kB | 4 to 9 ms | 9.1 MiB |
| 400 × 300 kB | 3 ms | 10.6 MiB |
| 1,000 × 300 kB, `TOO_LARGE` | 0.4 ms | 26 KiB |
| 1 × 16 MB | 8 ms | 47 MiB |
| 100,000 × 10 B, with allocations for each output | 54 to 96 ms | 60 MiB |
| The same, with each output encoded only when its fragment is due | 67 to 94 ms | 39 MiB. Rejected: the whole record fits the first 4 MiB. |
| The same, with one allocation for all outputs, and one per 256 encodings | 18 to 31 ms | 24 MiB |

The time thus stops growing with the bytes of a step at about 16 MiB. It still grows by 0.25 µs per output, up to the limit.
