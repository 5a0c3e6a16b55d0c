# Threads of one Python step received each other's entries

- **Found by:** an independent model tester of task code.
- **Symptom:** a step that incremented 16 entries in a thread pool committed values of other entries.
- **Cause:** threads wrote requests and read replies on one socket without a lock.
- **Fix:** `KeyedState` holds a lock across each request, and so also gives all threads one object per entry. A forked process,
  which no lock covers, may not write to the socket.
- **Cost:** an uncontended lock per access.
- **Test:** `sdk/python/tests/test_threads.py`.
