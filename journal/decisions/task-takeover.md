# Taking over a task

## Problem

After the assignment, the log needs two rounds with an fsync each: fence, then manifest. At 40 ms and 10 ms that is
100 ms. Restore, replay and resubscription should add nothing to it, and no task code may run before the assignment.

## Design

The standby opens the task's ordinary subscriptions when the owner is suspected, from the positions of the last checkpoint
in its own replica. On assignment the task receives that inbox as it is. Replay inputs and new inputs are one stream, so
there is no separate fetch protocol or replay cache.

If the checkpoint interval exceeds 768 KiB, the standby stays subscribed and stores the inputs on disk. It decides this from
the snapshot size in its own replica. A first plan had the owner send a hint, which needed retransmission and a rule for
new standbys.

The new owner replays the entries that it knows to be committed while the log is being fenced. It does not if its
uncommitted tail completes a newer checkpoint, because that would repeat inputs which a committed checkpoint may cover.

## Measurements

Virtual time from `task acquired` to `first output committed`, in the simulator: 9 nodes, 9 seeds, 40 ms round trip with
jitter, 1% loss, 250 kB of state (`TestFirstOutputCommitsWithinTwoRoundsOfTheAssignment`).

| Variant | Median | Range |
| --- | --- | --- |
| Subscribe after adoption | 159 ms | 153-169 |
| Subscribe at assignment, no prefetch | 118 ms | 112-122 |
| Prefetch, replay only after adoption | 118 ms | 114-122 |
| Prefetch and early replay | 118 ms | 114-122 |

Subscribing at assignment saves one round trip. Prefetch and early replay were expected to save more, and show nothing here:
the simulator has no bandwidth limit, and a batch takes 0.2 ms whatever its size. By calculation, prefetch hides up to
210 ms of transfer at 20 Mbit/s for 256 KiB of state, and 5 s for 6 MiB; early replay hides up to one round of handler
time. Only the testbed can confirm those. `TestReplayNeedsNoDeliveryAfterTheAssignment` shows that the inputs are there.
