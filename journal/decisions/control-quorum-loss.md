# Quorum loss, bootstrap and forced recovery

## NO_QUORUM must be definite

A proposed command can execute at any later time, so a timeout alone never justifies `NO_QUORUM`. A submission first
probes the voters for up to 2 s, and sends the request only if a majority answers. Every later failure is
`OUTCOME_UNKNOWN`. A node remembers the last 4,096 such ids, and never answers a retry of one with a definite refusal. It
cannot know about an attempt through another node or an earlier incarnation, so clients must keep that error themselves.

The cluster's own proposals skip the probe, because it would add a round trip to each failover. A voter in a minority
would then collect verdicts that all execute when the partition heals. So it proposes nothing while a command is 2 s
overdue, and queued requests expire. Commands from the first 2 s can still execute late.

## Bootstrap

A wiped node cannot tell a silent join address from one without a cluster, so every join address must answer. Each
node permits one founder at a time, which excludes concurrent bootstraps that share an address. A wiped node without join
addresses can still found a second cluster; a random cluster id in each control message keeps the two views apart.

## Forced recovery

It merges the views of all reachable nodes, marks the others Down (the scheduler must not choose them as voters), makes
the recovering node the only voter, and gives every placed task an epoch of the new generation.

Deviation: the generation rises by a random 1 to 4,096, not by 1. If both sides of a partition are recovered, equal
generations would issue equal fencing tokens for different owners.

On nine real processes with five killed (`furrow dev`, loopback, one run): `NO_QUORUM` after 2.7 s, a dry run in 5.7 s,
and a submission accepted 0.7 s after the recovery. The existing task had lost five of its nine witnesses with those
nodes, and stayed `data_unavailable`. Forced recovery restores the control plane only, and its report says so.

## Bugs found

- The quorum probe reported a quorum when no voter at all answered: it took the voter count from the first reply. An
  isolated learner said `OUTCOME_UNKNOWN` instead of `NO_QUORUM`, and recovery was refused when all voters were lost. The
  random simulation missed it, because `OUTCOME_UNKNOWN` is always safe. See `TestSubmitOnIsolatedLearnerIsRefused`.
- Two recovered sides never met again: each had a quorum, so neither searched, and each polled only the former voters,
  which were dead. A recovered cluster now polls every node that missed the recovery, until it joins.
  See `TestForceRecoveryOnBothSidesConverges`.

`TestRandomFaults` (crashes, pauses, partitions, power cuts, one disk that rolls back, 3% loss, random voter changes)
found nothing in 150 seeds: `go test ./internal/node/controlplane/control -run RandomFaults -control.seeds 150`.
