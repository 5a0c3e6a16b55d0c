# An interrupted read of keyed state returned another entry

- **Found by:** an independent model tester of connectors.
- **Symptom:** a Python handler that caught the exception of its `SIGALRM` handler committed the counts 1, 1000081 instead of 1, 2.
- **Cause:** the reply to the abandoned request stayed in the socket, and replies have no id.
- **Fix:** `SIGALRM` is blocked during a request. Any other interruption fails the step, even if the handler catches it.
- **Rejected:** only failing the step. A handler that mostly reads would use all its attempts.
- **Cost:** three system calls per request.
- **Test:** `sdk/python/tests/test_interrupted_read.py`.
