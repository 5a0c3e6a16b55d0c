# A subprocess that streamed its steps deadlocked with the node

- **Found by:** an independent model tester of the clients and SDKs.
- **Symptom:** a program that wrote each result before it read the next step blocked until the timeout, and valid messages became
  dead letters.
- **Cause:** the node writes a whole request before it reads, and the protocol did not say so.
- **Fix:** programs of versions 1 and 2 get one step per request (see `wrong-25-surplus-result.md`). The new version 3 requires
  reading a request first.
- **Rejected:** writing concurrently. The replies to a keyed task's requests would still follow the unread steps.
- **Cost:** none beyond that fix.
- **Test:** `TestTaskOfVersion2MayAnswerAStepBeforeItReadsTheNext`.
