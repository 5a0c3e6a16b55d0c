# OTHER-30 (open): a batch that fast steps have sized delays the outputs of slow messages

- **Found by** an independent model tester of the timer fixes, on real processes.
- **Symptom.** After a few fast steps, a stateful Python task ran 50 messages of 0.5 s as one batch, so that their outputs left together after 25 s.
  On `005bf5f`, the longest gap was 4.1 s. Nothing is lost.
- **Cause.** The size of a batch follows from the duration of earlier steps, and grows eightfold with each, even after a batch of one step.
  A state checksum lengthens the target duration. A running batch of messages has no time limit.
- **Failed attempt.** Timers no longer sized the batches of messages. The tester's script still had a gap of 24 s, probably because its first messages are fast too.
- **Left to try.** Limit the growth to eight times the last batch's length. That changes the batches of every task.
- **Test.** `TestFastStepsDoNotDelayTheOutputsOfSlowMessages` is an expected failure.
