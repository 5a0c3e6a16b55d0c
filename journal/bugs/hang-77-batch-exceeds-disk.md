# HANG-77: a batch that exceeded the disk blocked its task, although each step fitted

- **Found by** a model developer, in the simulator, from a lead about timers.
- **Symptom.** After small steps, 24 small messages with outputs of 1/17 of the disk left a task `blocked` for good on empty disks.
  A keyed task also stayed blocked if such a batch began with a timer, or if a timer that deleted a value left no space to copy that value.
  On three real nodes of 64 MiB, a Python stage with outputs of 1 MB delivered none of 120 in 60 s. It now takes 21 s, as on `005bf5f`, which restarted stateless tasks too.
- **Cause.** The size of a batch follows from earlier steps, and a batch is admitted as a whole. Only a stateful task discarded it, and only for a checkpoint.
  A timer got its [priority](hang-64-timers-on-a-full-disk.md) only before it ran.
- **Fix.** If the log is empty and the batch has waited 10 s, it is discarded with its instance. The next instance starts with one step, so each restart follows progress.
- **Rejected.** Appending the finished steps one by one would bypass the quota. Requeuing them needs an instance that has no state and has not failed.
- **Cost.** A pause of 10 s, a restart of the task's code, and a second run of those uncommitted steps.
- **Tests.** `oversized_batch_test.go` in `simulator`.

**Repeated pauses.** The next instance grew its batches again during small steps. A model developer reproduced that lead in the simulator: a backlog of four rounds of 100 small and 24 large
outputs paused 13 times. For a minute after a discard, batches are now sized as if each step were as large as the largest discarded one, and that backlog pauses once
(`TestNextInstanceRemembersTheStepsThatDidNotFit`). The limit expires because small batches are slow for a task with a slow checksum.

**Behind a timer.** A random trial found that a keyed task with an expired timer never reached that discard. The timer had priority, the batch returned to the queue without limiting
the next one, and so formed again every 10 s. A requeued batch now sets the same limit (`TestBatchThatATimerHasPrecededRunsInSmallerOnes`).
That test passes on `bbb3013`, so this was probably a regression of [OTHER-30](other-30-slow-messages-in-large-batch.md), whose fix lets timers run before requeued messages.

**Groups.** Seed 18 of `TestGroupsUnderRandomFaults` restarted a stateless task: eight steps of a group had 393 kB of outputs for 33 kB of inputs, on a disk of 4 MiB. A group cannot end at the limit on its results,
and its limit on inputs ignored the last batch's expansion. That limit now includes it (`TestGroupShrinksWithTheExpansionOfItsSteps`). The messages of a stateless or keyed task also return to the queue
without a restart, in batches of at most half the size, so that a model stays loaded (`TestOversizedBatchOfATaskWithoutReplayKeepsItsInstance`). The pause of 10 s remains, and a stateful task still restarts.
