# Torn pages and damaged records

## Problem

- A commit started in the page where the previous one ended. Erasing that one page, as a power cut can on flash, destroyed
  16 of 60 fsynced commits, and the start took that for a torn tail. One power cut can do it to all three replicas. The crash
  tests missed it, because they only reverted unsynced 512-byte sectors.
- Nothing read a record until it was needed. With one flipped bit on a follower, and the other two replicas lost later, the
  follower panicked, and the log was lost from that entry on. Status had been healthy.
- Any damage at a start cost the whole disk id, even in garbage, and an EIO prevented the start.
- After a failed fsync, Linux marks the pages clean. A restart read them from the cache and acknowledged them.

## Torn pages

Each batch now starts on a new 4 KiB page. Writing the last page alternately to two places would save the padding, but
costs a second page write for many commits, and was not built.

`BenchmarkFlashWrites` counts the pages that writes touch: 200,000 commits of random size on a 32 MiB disk, beside an idle
backlog. It does not see the device's own write amplification.

| Mean commit | Backlog | Pages per commit, format 1 | Format 2 | Peak MiB, format 1 | Format 2 |
| --- | --- | --- | --- | --- | --- |
| 200 B | 0% | 1.08 | 1.01 | 6 | 6 |
| 200 B | 10% | 1.12 | 1.66 | 12 | 12 |
| 200 B | 50% | 1.21 | 2.85 | 29 | 29 |
| 2 kB | 0% | 1.52 | 1.03 | 6 | 7 |
| 2 kB | 10% | 1.80 | 1.60 | 13 | 13 |
| 2 kB | 50% | 2.45 | 2.92 | 29 | 29 |
| 8 kB | 0% | 2.99 | 2.52 | 9 | 9 |
| 8 kB | 10% | 3.77 | 3.48 | 16 | 16 |
| 8 kB | 50% | 6.64 | 7.20 | 29 | 29 |

Without a backlog, padding saves writes, because no page is written twice. It is garbage, so it takes no capacity. But the log
advances faster, and compaction copies an idle backlog once per turn: 2.4 times the writes for tiny commits on a half-full
disk. Only releasing segments out of order would remove that.

## Damaged records

| Option | Outcome |
| --- | --- |
| Any damage restarts the node with a new disk id | Safe, but one bit costs all replicas, votes and witness seats of the node. Kept for votes, fences and manifests, which no peer can restore. |
| A checksum of its own for each record header | Names the record after a flipped bit, but not after a lost page. Not built. |
| **The next batch repeats the record headers** | They are on another page, and usually fit in what would be padding. Deletions are replayed from them, and damaged garbage costs nothing. |
| The owner repairs a damaged follower | The owner only ever adds to what a follower holds, which makes reordered replies harmless. Not built. |
| **The replica fetches the entry itself** | Epoch and index name the content, so the existing read serves it, also on nodes of the first release. |

A damaged record leaves a tombstone, so that the replica still knows of the entry after a restart. In a failover it lists the
entry, which keeps the log from appearing shorter. That alone would block for ever on an uncommitted entry that no other
node has, so a replica whose damaged entry the new owner lacks counts as lost.

The first version kept one copy of the segment header. Damage to it hid the segment, and for the last one that looked like a
clean shutdown. Each marker now repeats it, for 64 bytes per commit and at most 2.3% more page writes.

The scrub drops a file's cached pages with `fadvise` and rereads it. `O_DIRECT` would spare the cache, but not every file system has it. On ext4, `read_bytes` of
an idle node's process grows with each pass. A pass ends by compacting beyond the damaged file, because a running node can name
every damaged record from its index, and a start cannot when the next marker is damaged too.

The pause between passes was first a constant 20 s. A detection time fixes the cost, because every byte must be read once within it:
an idle node with a WAL of 3 MiB read 11 GiB a day, and dropped its own cached pages each time. The pause now doubles to 10 minutes,
which makes that 0.4 GiB (both computed). The price is that latent damage counts as a loss for up to 10 minutes instead of 20 s; it matters
only if the two other replicas fail within that time. Skipping deleted records was rejected, because a start must parse them too.

## Checks

Damaged records on running nodes are a fault of the whole-node trials (seeds 1,000 to 2,199 passed, with 554 such faults) and of
the log's own simulation. The latter showed that restoring one random extent per round trip was too slow: entries of dead
epochs, which no node has, stalled it for a second each. A read now spans the damaged entries of an epoch, and prefers those in the log.

A read ends at the first entry that its source lacks, and reads started only at the first entry of an extent. An entry that no node
had therefore blocked the adjacent damaged entries, also those in the log. Seed 167 of `TestHotStandbysUnderRandomFaults` found that at
`92242af`, with entries of a dead epoch. A read now starts at a random entry of the extent. An entry that no node has is still requested
once a second until the log is trimmed beyond it.
