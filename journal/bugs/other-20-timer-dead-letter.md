# The dead letter of a timer did not name it

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** a stateless task's failed timer became a dead letter with an empty key and payload.
- **Cause:** a dead letter holds only a key and a payload, and a timer has no payload.
- **Fix:** its payload is `furrow.timer:` and the name. Unlike a new field, that reaches the clients and nodes of every release.
- **Cost:** none.
- **Test:** `TestDeadLetterOfATimerHasItsName`.
