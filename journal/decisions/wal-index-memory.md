# The memory of the WAL's index

## Problem

The index held 24 bytes for each live record, in one growing slice for each stream, and a start listed all indexes of a log at 8 bytes each.
With 3,000,000 unread results of 20 bytes (390 MiB of WAL), the three replicas peaked at 294 to 310 MiB after a restart, and stayed at 243 to 247.

## Options

| Option | Assessment |
| --- | --- |
| One location for a run of adjacent records, found by reading their headers | Rejected on paper. A trim would read the disk to count live bytes, and one damaged length would hide the records after it, which the index must name. Interleaved streams have no runs. |
| An index on disk | Rejected on paper. It needs a new format, and its own space on a full disk. |
| **Blocks of 256 locations, packed as differences** | Chosen. A record that follows its predecessor takes one byte, or two if the sizes vary by over 32 bytes. Any other takes about six more. |

Only the last block of a stream and the one that was changed last are unpacked, so an append, a trim and compaction each work on plain slices.
Each stream keeps its decoder, so sequential reads decode a location once. `IterateIndexes` replaces the list at a start.

## Result

The same run peaks at 43 to 44 MiB on all three nodes. `BenchmarkIndex` (append, lookup and trim), two alternating runs on a busy host, in ns:

| Backlog | Slices | Blocks |
| --- | --- | --- |
| 100 records | 339, 286 | 334, 352 |
| 100,000 records | 591, 571 | 498, 475 |

Memory still grows, by under 2 bytes for each result: about 20 MiB for a default disk that is full of the smallest results (computed).
A slow producer's records each start a page, and take about 8 bytes until compaction joins them.
