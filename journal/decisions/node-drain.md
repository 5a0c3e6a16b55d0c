# When a drained node may be switched off

## Problem

`node drain` returned when the node had no vote and no replica. The first audit with drains showed that this omitted witnesses. In a cluster of 21,
it drained every node without a vote or replica. Each command returned after about 40 ms, but owners review their witnesses only after 500 ms.
The audit then killed those nodes and the owner. That is one loss, yet the task was `data_unavailable` in three of three runs:
10 of its 11 witnesses were gone.

## Options

| Option | Result |
| --- | --- |
| Owners report any witness replacement as under-replication | The test passed three times. Rejected: an owner that has not yet seen the drain reports nothing. |
| Replace every draining witness, and wait until no record names the node | Not built. Each drain would cost a consensus command for about 11 owners, although a set of seven or more tolerates one stale member besides two losses. |
| **The status applies placement's rule for stale sets to the committed records** | Kept. It needs no owner's view, and reads the sets that a failover would be given. The test passes. |

## A node that stops draining

The command did not check that its node was still draining. After a restart the node is up again, and no task counts as having data on a draining node.
From the code, a non-voter was then reported as drained.

The first fix failed whenever the node was not draining. Review showed that a pause of 4 s then ended the command, although the drain continued.
It now waits while the node is down, and fails when it is up or removed.

## Not solved

These are from reading only.

- A witness set that was proposed before the drain can commit after the command has returned. Its owner then replaces it again.
  Harm needs most of that set to be drained at once, and the owner to fail in between.
- The command does not wait for artifact copies. A task's owner and standby hold the archive too, but an unplaced task has neither.
- The testbed's `drain` fault ignores witnesses, so it is harsher than the command.
