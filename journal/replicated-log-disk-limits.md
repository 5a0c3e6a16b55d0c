# Replicated log: disk limits

## Problem

A 32 MiB disk holds replicas of about 25 logs with different owners. When some consumers stall, their logs must block, the
others must go on, and checkpoints, which free space, must stay writable. No owner knows the other logs of the disk.

## Options

1. One threshold per disk. Not built: it blocks unrelated logs, and it deadlocks, because the consumer whose progress would
   trim a log has its own log on the same disk.
2. Credits from each follower. Not built: they need messages and state per log, also for idle ones.
3. A quota per log in proportion to the free space, computed by the owner from the usage that every batch carries.

Option 3 is implemented. The largest logs block first, and the free space never reaches zero. A second, smaller quota up to
95% keeps small logs moving when repair has pushed a disk past 75%.

## Failure

The first version had only the quota and a send window of at least 256 KiB. With 24 logs appending at full speed on three
32 MiB disks, the 25th, empty log was blocked. Owners see each other's writes one round trip late, and 24 windows are at least
6 MiB, more than the space between the levels. The window is now also at most 1/128 of the space below 95%.

The cost is throughput on small disks: about 240 KiB per round on an empty 32 MiB disk, or 4.8 MB/s at 50 ms, which is
above the 20 Mbit/s radio. The bound has no effect while 512 MiB are free.
