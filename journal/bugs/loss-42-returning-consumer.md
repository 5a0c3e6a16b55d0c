# A consumer that returned after a forced recovery skipped results

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** it had read 20 results on the discarded side, and never received the first 20 of the recovered task, which kept running.
- **Cause:** a subscriber's position counted as verified if its entry was trimmed.
- **Fix:** a later entry with a sequence number that the subscriber already has now stops the task as `data_unavailable`.
- **Cost:** none.
- **Test:** `TestTrimmedPositionFromADiscardedLogIsRefused`.
