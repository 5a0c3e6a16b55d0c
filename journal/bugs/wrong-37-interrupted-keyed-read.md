# An interrupted read of keyed state returned another entry

- **Found by:** an independent model tester of connectors.
- **Symptom:** a Python handler that caught the exception of its `SIGALRM` handler committed the counts 1, 1000081 instead of 1, 2.
- **Cause:** the reply to the abandoned request stayed in the socket, and replies have no id.
- **Fix:** The handler of `SIGALRM` runs after the request. Any other interruption fails the step, even if the handler catches it.
- **Rejected:** only failing the step. A handler that mostly reads would use all its attempts.
- **Failed attempt:** blocking the signal. An independent model tester of the clients showed that another thread then receives it, and the step failed.
- **Cost:** two system calls per request if the task has such a handler, and the signal's `siginterrupt` flag is reset.
- **Test:** `sdk/python/tests/test_interrupted_read.py`.
