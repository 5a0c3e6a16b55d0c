# A timer that was always due starved all messages

- **Found by:** an independent model tester of task code.
- **Symptom:** a handler of 20 ms that set a timer without delay never received the message that would cancel it.
- **Cause:** an expired timer had the first position of every batch, and a slow handler has batches of one step. Conversely, a
  backlog got up to 1,024 messages per timer.
- **Fix:** a round of all timers that had expired at its start alternates with one batch of messages.
- **Cost:** a task that sets a timer for each message works off a backlog more slowly, because its timers no longer pile up.
- **Test:** `TestExpiredTimerDoesNotStarveMessages`, `TestBacklogDoesNotStarveTimers`.
