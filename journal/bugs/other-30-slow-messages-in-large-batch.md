# OTHER-30: a batch that fast steps have sized delays the outputs of slow messages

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
- **Tests.** `TestFastStepsDoNotDelayTheOutputsOfSlowMessages`. `TestFastMessagesDoNotDelayTheOutputsOfSlowOnesInTheSameBacklog` was an expected failure.

## Fix

A batch has a limit: 0.1 s, or twice its target duration if a slow checksum makes that longer, and 1 MiB of results. The step that reaches it ends the batch
and gets its checksum, and the remaining messages return to the selector, behind the timers that have expired. Subprocess protocol 4 carries the limit and a flag in each result.
A program of version 3 gets 16 steps in a request, and the node applies the limit between requests. The rule for idle tasks is gone.

- **Result.** In the simulator, the longest gap between the outputs of 50 messages of 0.5 s is below 1 s. It was 25 s.
- **Rejected.** Two requests in flight for version 3 would hide the round trip, but a keyed task reads its entries from the same socket.
- **Backlog.** The messages of a batch had left the inbox, so a task that ran 300 of them showed "no backlog". Skipped messages now count.
- **Tests.** Both tests above, now with handlers that take virtual time (`executor.SimulateWork`), `TestSkippedMessagesCountAsBacklogAndDelayNoTimer`, `TestTaskEndsABatchAtItsLimit`
  and `TestBatchOfATaskOfVersion3EndsBetweenTwoRequests`.

## Two related faults

Both were reproduced on three real nodes with a Python handler of 0.1 s, one run of each release.

| Fault | Cause | `bbb3013` | Now |
| --- | --- | --- | --- |
| No delivery after a rescale of the source | This bug: end markers take no time, so each raised the batch size eightfold. | Gap of 4.8 s (the reported 30 s was not reached) | 0.12 s |
| `publish` of 1,500 lines fails with "no progress" | Another bug: a request was acknowledged only as a whole, and 256 KiB of short lines take minutes. | 0 acknowledged, exit 1 | 434 acknowledged in 45 s |

The task now answers the gateway's poll for a pending publish with the prefix that has committed, and the stream acknowledges it. Earlier gateways ignore that reply, and
earlier clients accept it, because acknowledgements are cumulative. Smaller requests were rejected: no size suits both a fast and a slow handler.
Tests: `TestRescaleOfItsSourceDoesNotDelayTheOutputsOfASlowStage`, `TestSlowSourceAcknowledgesThePrefixOfARequestThatHasCommitted`.
