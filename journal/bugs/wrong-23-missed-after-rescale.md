# After a rescale, a late consumer was not told what it had missed

- **Found by:** an independent model tester of live changes.
- **Symptom:** no result and no warning.
- **Cause:** only the deleted tasks knew their counts.
- **Fix:** a task's release stores its counts in the layout. One present task adds them to what a new consumer has missed.
- **Cost:** protocol version 3. Tasks that were deleted before it have no count.
- **Test:** `TestLateConsumerIsToldOfTheResultsOfDeletedTasks`.
