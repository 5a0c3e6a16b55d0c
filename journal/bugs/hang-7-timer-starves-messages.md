# A timer that was always due starved all messages

- **Found by:** an independent model tester of task code.
- **Symptom:** a handler of 20 ms that set a timer without delay never received the message that would cancel it.
- **Cause:** an expired timer had the first position of every batch, and a slow handler has batches of one step. Conversely, a
  backlog got up to 1,024 messages per timer.
- **Fix:** a round of all timers that had expired at its start alternates with one batch of messages.
- **Cost:** a task that sets a timer for each message works off a backlog more slowly, because its timers no longer pile up.
- **Test:** `TestExpiredTimerDoesNotStarveMessages`, `TestBacklogDoesNotStarveTimers`.

**Regression.** An independent model tester of this fix gave 20,000 keys a periodic timer. A round then outlasted the period, and
the task received 15 messages per round. Now messages get as much handler time as timers, also within a round, once as many
timers have run as messages have added. A timer of a round no longer sets the batch size. A first attempt shared the time only
with timers that timers had set, and still paused messages for 20 s during the first expiry of all keys.
Tests: `TestPeriodicTimersAndMessagesShareHandlerTime`, `TestMessagesThatInterruptARoundDoNotAccumulateTimers`.
