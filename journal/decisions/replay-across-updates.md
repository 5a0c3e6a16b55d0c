# Replay across updates

## Problem

A task adds `payload * factor`. With factor 1 it commits 10, 10 and 10, and then fails on a message. After an update to
factor 2 its sum was 60. A healthy task took a checkpoint before it switched, but a failed one, or one whose owner was
down, replayed its log with the new code. The simulator missed this because its tasks ignored their config.

## Where the old code is kept

| Option | Verdict |
| --- | --- |
| Refuse an update until every task has a checkpoint | A failed task cannot take one without a replay, and it is the task that needs the update. |
| The stage's spec in the log, after each checkpoint | Works in a mixed cluster, but repeats the config in every checkpoint, does nothing for existing logs, and cannot keep the artifact: collection reads only the control state. |
| Retired specs in the pipeline's record, deleted by each owner's report | Each report writes the pipeline's conflict key, and so conflicts with every failover of that pipeline. |
| **Retired specs in the pipeline's record, and `Task.MinRevision`** | Chosen. A report writes only its task. The artifact is free when the last task has reported, and the next update deletes the spec. |

Only the last was built. It costs one proposal per node and update, and one more launch in a recovery that meets retired
steps. A task that stays failed retains the code of every update until one works.

The old code needs no new driver. The ordinary replayer brings it to the end of the log, and the ordinary processor finds it
outdated, takes a checkpoint and ends it. A checkpoint therefore always separates the steps of different code.
`selectReplayCode` is a pure function of the pipeline's record and the steps' revisions, so a standby can call it too.

## What the first design missed

- **The reverse case.** An assignment is pushed to its owner, and can overtake an update. That owner would replay steps of
  revision 2 with revision 1. It now waits (`TestOwnerWaitsForARevisionThatItsTaskHasRun`).
- **A takeover without an assignment.** Only the assignment carried `MinRevision`. A claimant with a stale view ran released code, and its
  successor could not replay those steps. The owner now commits the revision to its log before it reports it
  (`TestClaimantWithAStaleViewRunsNoReleasedCode`).
- **Old code that can never finish**, such as code whose snapshot fails. Updating was the remedy, and would have become
  useless. Retired code gets the higher of the old and new memory limit and timeout. `replays_revision` gives the steps to
  the new code; it names a revision, so it is harmless when left in the file.
- **Mixed clusters.** Old nodes would drop retired specs from their snapshots, and the replicas of the control state would
  differ. Code is therefore retired only from protocol version 2. Before that, each update causes a checkpoint, and a task
  that cannot take it stops explicitly.

## Other differences between a step and its replay

`TestReplayObservesTheSameContext` found four in Go, all silent: `Rand` within `Record` advanced the generator only in the
first run; a nested `Record` gave the outer call the inner value; an empty recorded value became nil; and a handler could
modify the node's own copy of its settings. Message, `Now` and `Epoch` were equal. From reading: a failed attempt discards
its instance, a dead letter is never replayed, a pause precedes the step, and timer changes come from the log, not the replay.

Code that changes without a revision, such as a handler in a new node binary, remains the user's responsibility.
