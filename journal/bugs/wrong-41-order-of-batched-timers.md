# WRONG-41: the timers that one batch had set expired in the order of their names

- **Found by** an independent model tester of the [batch records](wrong-4-large-state-divergence.md), on real processes. It was a regression of those, and was never released.
- **Symptom.** A stateful task set a timer of 8 s for each of 60 messages. After a failover, those of each batch expired sorted by name.
- **Cause.** Recovery orders timers by their remaining time, and then by their step's log index. The steps of a batch shared both.
- **Fix.** The timers' clock advances by 1 ns between the steps of a batch. That is taken from the batch's elapsed time, so the clock does not drift ahead. Checkpoints and exports keep the difference.
- **Test.** `TestTimersOfOneBatchKeepTheirOrderInAFailover`.
