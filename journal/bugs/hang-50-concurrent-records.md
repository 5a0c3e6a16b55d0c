# Concurrent calls of record made a Python task unrecoverable

- **Found by:** an independent model tester of the clients and SDKs.
- **Symptom:** a handler gathered `asyncio.to_thread(context.record, read_sensor)`, and stopped as `replay_diverged` after a
  failover.
- **Cause:** each call deleted the records that were added while it ran, taking them for nested calls.
- **Fix:** a call from another thread than the handler's is logged with its start index and checksums of its function and bound
  values. A replay gives each such call the earliest record among the most similar ones.
- **Failed attempt:** failing the step on overlapping calls. That would also have stopped tasks with `checkpoint: every_step`,
  which worked.
- **Limit:** concurrent calls of one function with equal values are matched by start order. If the state depends on that order and
  it changes, the task stops.
- **Cost:** up to 70 bytes per such record.
- **Test:** `test_concurrent_records_reach_their_callers_in_any_order` in `sdk/python/tests/test_threads.py`.
- **Regression:** a tester of the fix showed that a stale mutable value, such as a sensor's buffer, swapped sequential calls. Such
  values now decide only between calls that overlapped.
- **Second regression:** a call nested through a thread was logged, and a later one took its value. No timing tells such a call from a
  concurrent one, so the first `record` of a stateful task now wraps `Thread.start` and `ThreadPoolExecutor.submit` to pass on its scope.
- **Not fixed:** module `random` is shared by all threads, so using it while another thread is in `record` still stops the replay. So can a
  nested call that reaches an existing thread through a queue.
- **Rejected:** matching equal calls by the order in which the handler submitted their jobs. A job that `is_replay` skips would shift those
  numbers, and stop tasks that work today. Giving each thread its own generator cannot reach functions bound by `from random import`.
- **Third regression:** an independent model tester of connectors passed work from a recorded function to an existing `ThreadPool`, whose
  `rand()` then advanced the logged generator. As in `005bf5f`, such threads now get unlogged numbers while the handler records
  (`test_recorded_function_may_draw_numbers_in_existing_threads`). Dates, decimals, UUIDs and large payloads now tell calls apart too.
- **Gap:** an executor job from before the first `record` was not recognized. A stateful task now installs the wrappers at its start.

## Independent review

An independent model reviewer agreed that this is [inherent](../../docs/guarantees.md#inherent-limits). Both cases make the state depend on the order of threads, which no log has. Their tests now require that the divergence is detected.
