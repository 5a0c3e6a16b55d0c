# OTHER-30 (open): a batch that fast steps have sized delays the outputs of slow messages

- **Found by** an independent model tester of the timer fixes, on real processes.
- **Symptom.** After a few fast steps, a stateful Python task ran 50 messages of 0.5 s as one batch, so that their outputs left together after 25 s.
  On `005bf5f`, the longest gap was 4.1 s. Nothing is lost.
- **Cause.** The size of a batch followed from the duration of earlier steps, and grew eightfold with each, even after a batch of one step.
  A state checksum lengthens the target duration. A running batch of messages has no time limit.
- **Failed attempt.** Timers no longer sized the batches of messages. The tester's script still had a gap of 24 s, probably because its first messages are fast too.
- **Narrowed.** After a second without a message, or eight times its checksum, a task limits its next batch to eight messages, unless its log lags. The tester's script now has a gap of 4.2 s.
  Limiting the growth to eight times the last batch would not cover a burst of fast messages before a pause.
- **Cost.** A burst of more than eight messages after such a pause takes up to three more batches, each with its checksum.
- **Regression.** At first, any pause counted. An independent model tester found that this halved the rate of a producer that waits for each reply (`TestRequestsOfAWaitingProducerNeedOneChecksumEach`).
- **What remains.** Slow messages that follow fast ones without such a pause, as on `005bf5f`. A subprocess receives a batch in one request, and the protocol cannot end it early.
  Short requests would cost every fast task a round trip for each few steps.
- **Tests.** `TestFastStepsDoNotDelayTheOutputsOfSlowMessages`. `TestFastMessagesDoNotDelayTheOutputsOfSlowOnesInTheSameBacklog` is an expected failure.
