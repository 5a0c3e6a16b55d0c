# LOSS-41: a first `Fetch` on a stale node succeeded without a cursor

**Found by** a model developer, by reading.

**Symptom.** A node had missed a rescale. A new consumer's `Fetch` there succeeded, but no task retained results for it.

**Cause.** The request listed the old tasks. When the node learned that they were deleted, they counted as ended, and so as registered.

**Fix.** If a task was deleted before its cursor was open, and the revision has changed, the request fails with `UNAVAILABLE`.

**Cost.** One retry.

**Test.** `TestFirstFetchOnAStaleNodeRegistersWithTheNewTasks`.

## The same with streams

**Found by** a model developer, by reading, and reproduced on a simulated node. 18 attempts with real processes missed the interval of 250 ms.

**Symptom.** `furrow consume`, or a Go consumer with `StopAtEnd`, could succeed on such a node without a result or a cursor.

**Cause.** A stream polls the layout every 250 ms, so it could report the end of the deleted task before the update. The client subscribes to
further tasks only until that first report.

**Fix.** The stream reads the layout again before it reports a deleted task, and sends both in one response. That also serves released clients.

**Cost.** One event on the node's loop.

**Test.** `TestEndOfADeletedTaskComesWithTheLayoutThatReplacesIt`.
