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

## Deadlocks on full disks

Seven whole-node seeds at commit dad81e5 (220356, 222989, 223335, 240071, 240272, 242500, 252849) stalled permanently on three
or four 4 MiB disks. Batches of several logs overshot the quota together and took a disk beyond the checkpoint levels. There,
even a checkpoint that would have freed 700 KB was refused, so nothing could lower the usage again.

Bounding a batch by the disk window makes all seven pass, but only makes that state rarer. With that bound, 17 of 54 chains
still failed to drain (4, 8 or 12 stages, messages of 60 to 900 KB, three seeds, three 4 MiB disks). With these fixes, none does:

| Cause | Fix |
| --- | --- |
| Nothing was written beyond a log's checkpoint level. | A checkpoint that allows a trim, and one input of a task with an otherwise empty log, proceed if they fit. |
| Admission ignored the size of the next input, and all logs saw the same free space. | A large input must fit, and waits for a jitter proportional to its share of the free space. Sources leave space for later stages. |
| A stateless task announced releases only with other messages, so an idle upstream log kept consumed messages. | It announces them after 1/128 of the disk's capacity. |
| A log kept the last released message while a later one was unreleased, so consuming one message freed nothing. | Edges between tasks also sample positions, and trim up to the next message. |

3,000 random trials, restricted to three or four nodes with 4 MiB disks, also pass.

Rejected: requiring every consuming task to leave space for one copy per later stage. Once the free space is below that,
the task blocks although all later stages are empty. The order is now a delay, and only sources have the requirement.

Not built: reserving space on all three replicas before a step. It would exclude concurrent overshoot, at a round trip per
batch, and the size of a step's outputs is unknown until it has run.
