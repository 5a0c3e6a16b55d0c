# Code distribution

A subprocess task needs its code on whichever node owns it, before a failover, although every node may be replaced.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| Storage | 64 KiB chunks in the WAL, manifest last. Checksums, the disk limit and the simulator apply as they are. | Plain files: a second durable store. A replicated log: it needs an owner and witnesses, which immutable data does not. |
| Holders | Rendezvous hashing over the view. Each node with a copy offers it when the holders change; receivers pull. | Holders in the control state: one command per artifact and departure. The cost of the choice is that a joining node may take over a copy without need. |
| Collection | Each node counts ten minutes of disuse while connected. A referenced copy is deleted only after three others confirm again. Submission restarts the count on three nodes. | Deleting at once: it races with a submission, and with a view that lags. |
| Unpacked files | A reservation lowers the WAL's limit while they exist. | A fixed share of the limit, which most nodes would waste. |
| Upload | One unary call, so curl works. | A resumable stream. It would save memory on the receiving node. |

Unpacking has two independent guards: the entry rules in `internal/model/archive`, which also run at upload, and `os.Root`.

## Measurements

One run, five nodes on loopback, 8 cores at a load average above 100, a directory with 66 MB of random bytes:

| Measurement | Result |
| --- | --- |
| `pipeline submit`, with packing | 7.6 s |
| Peak RSS of the five nodes | 252 MiB on one, 29 to 45 MiB on the others |
| Refusal of 75 MB of random bytes; of a 10 GiB file | 2.9 s; 0.02 s |

## Bugs

- A restarted node collected late, and a deleted copy stayed in the synced disk image (simulator). An idle node never
  fsynced the counter or the deletion. Both are synced now.
- After a reservation, the WAL and the reservation together exceeded a 16 MiB limit by 1 MiB (unit test). Segment files
  that awaited removal were not counted. A reservation now removes them first.
- An upload wrote up to 64 MiB in one event and one commit, ahead of heartbeats and appends (found by reading). It now
  writes 512 KiB per fsync.

## Open

- The scheduler does not know the sizes of artifacts, or which nodes have them. A task that moves to a node other than
  its standby, or whose code is updated, pauses for the download.
- Downloads were not measured on the emulated radio, and the random fault trials use no artifacts.
