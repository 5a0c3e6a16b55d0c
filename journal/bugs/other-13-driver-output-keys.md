# The test drivers accepted a task that a node stops

- **Found by:** an independent model tester of task code.
- **Symptom:** `Driver.fail_over` passed a stateful task that emits under random keys.
- **Cause:** the drivers compared only checksums of the state, and had none above 1 MiB.
- **Fix:** the Python and Go drivers compare the keys of each replayed step, and states of any size.
- **Cost:** none.
- **Test:** `sdk/python/tests/test_driver.py`, `TestFailOverReportsAReplayWithOtherKeys`.
