# A WAL of our own, not Pebble

## Problem

A node holds about 25 replicas that each append 4 KiB entries and trim them seconds later. It runs on flash, with a
memory target of 64 MiB for the whole process, and it must tell a torn last write from corruption.

## Options

`benchmarks/storage`: 25 logs, two 4 KiB entries per fsync, each log trimmed to its last MiB, 25,000 commits, on ext4 in
a shared 8-core VM. Two runs each. Bytes written are the kernel's accounting (`ru_oublock`).

| Engine | Commit p50, µs | p99, ms | Bytes written per payload byte | CPU per commit, µs | Peak RSS, MiB |
| --- | --- | --- | --- | --- | --- |
| Pebble 2.1.7, defaults without compression | 239, 228 | 2.0, 1.7 | 5.78 | 356, 333 | 34 |
| WAL, files prewritten in 256 KiB writes | 206, 211 | 1.5, 3.0 | 33.4 | 167, 180 | 17 |
| **WAL, files prewritten in 4 KiB writes** | 139, 196 | 0.27, 0.48 | 1.91 | 110, 156 | 16 |

Pebble was not tuned; value separation would lower its bytes. It would still cost a quarter of the memory target, and it
has no hard limit on disk use during compaction.

## The wrong guess

The first WAL was charged six times the bytes of Pebble. Prewriting a file in 256 KiB writes made Linux cache it in
large folios, and each 8 KiB commit was then charged for a whole folio. Prewriting page by page removed that. We did not
measure how much of the charge reached the device. The remaining 1.9 is the partial page at each end of a commit, and the prewriting.

## Decisions inside it

[disk-damage.md](disk-damage.md) has the changes of format 2.

- **Segments are released strictly oldest first.** Choosing the emptiest segment would copy less, but then a deletion
  record must be kept as long as any older segment exists. In order, a deletion can always be dropped, and the live
  segments are one range of sequence numbers, so a missing file is detectable.
- **Each batch starts with a marker.** A batch is written only after the previous one is durable, so a valid marker after
  an invalid record proves corruption. Without one, the tail counts as torn. A corrupt last batch is thus a rollback, which
  the protocols already assume of every restarted node.
- **The disk id is in each segment header.** A separate identity file would need its own atomic update when corruption is
  found. Now one header write both takes the new id and discards the votes, fences and manifests of the old one. Log entries
  are immutable and checksummed, so the intact ones are kept.
- **Every start opens a new segment, with a new checksum salt.** Appending after a torn write could make its later
  sectors valid again.
- **Live data may fill 65% of the limit** (75% since testbed-findings.md). The rest pays for compaction (about two bytes copied per byte freed at that
  level) and for three prewritten files that keep votes and deletions writable on a full file system.
- **Spare files that stay unused for 30 s are removed** (5 minutes since [flash-writes.md](flash-writes.md)). In `soak`, the largest disk moved between plateaus of 76 to 134 MiB, each several minutes long.
  The pool kept as many spares as used files, so a directory stayed at its peak size. The last four ten-minute means were 97, 93, 112 and 125 MiB before (seed 10),
  and 93, 101, 109 and 91 MiB at `6bbcbf8` (seed 11). The directories now shrink again, but the seeds differ, so this is no measure of the gain.
