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

Callback times were not measured. They still grow with one message, up to 16 MiB, and with the number of outputs, up to the limit.
