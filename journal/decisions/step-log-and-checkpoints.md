# Steps and checkpoints in one log

## Problem

A task's outputs, input order, timers, producer positions, cursors and snapshots must survive a failover together. A new
owner must find its starting point without scanning a log that may retain gigabytes of unread results.

## Decisions

| Question | Options | Choice and reason |
| --- | --- | --- |
| Where does recovery start? | A pointer in the manifest; a backward scan; a pointer in each entry | Each entry has the distance to the last complete checkpoint, a varint. A manifest write would cost a round to 11 witnesses for each checkpoint. |
| How does a checkpoint commit? | A commit entry after the chunks, as in the starting design; the last chunk | The last chunk. Entries commit in order, so a further entry proves nothing more. The runtime's state is in the first record, so recovery is one forward pass. |
| Values above one entry | A separate blob store; consecutive fragments | Fragments. They get replication, repair and trim from the log. `checkpoint: every_step` is one record with both step and snapshot, so it is atomic by the same rule. |
| Interval | 2 or 3 times the checkpoint's size | 2, and at least 128 KiB. For 256 KiB of state, replay needs at most 512 KiB, or 210 ms at 20 Mbit/s, which fits between suspicion and assignment. By calculation it adds 0.45 to the radio amplification of `field_peak`; 3 would add 0.32. Neither figure is measured. |
| Pacing | A fixed rate; one chunk for each commit round | One 32 KiB chunk for each round, plus as many bytes as the steps use. Without the second term, a fast task would need its next checkpoint before the last one ended. |
| Failed attempts | Log before each attempt; log after each failure | After. Logging before would add a commit round to every message, and would charge a node loss as an attempt. The cost: an in-process handler that ends its whole node is never counted. |
| Timers after a failover | Trust the wall clock; restart the delay | The wall clock, limited to between zero and the timer's whole delay. A clock that is wrong by years moves a timer by at most its delay. |

## What went wrong

- One dead letter without a consumer retained the whole log after it, so `on_failure: dead_letter` would still have
  stopped the pipeline, only later. The state now carries up to 1 MiB of unacknowledged dead letters through checkpoints.
  Beyond that they retain the log until they are consumed, and the status says so.
- Deleting a finished producer at once is unsafe: a paused gateway can deliver a copy of its first message afterwards.
  A position is evicted only after 1,024 further producers have finished.
- A divergence check on every replayed step would leave no way out of `replay_diverged`, since the remedy is an update and
  the updated code must replay the same steps. Steps record their revision, and only those of the running one are checked.
