# After a rescale of a source, `producer list` had no time for active producers

- **Found by:** an independent model tester of live changes.
- **Symptom:** `-` as the last message of a producer that had just published.
- **Cause:** steps without code had no time: forwarded messages, and also dead letters.
- **Fix:** every step with a published input gets one.
- **Cost:** nine bytes per forwarded message.
- **Test:** `TestProducerOfARescaledSourceHasATime`.
