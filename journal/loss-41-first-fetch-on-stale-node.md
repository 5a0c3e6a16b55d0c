# LOSS-41: a first `Fetch` on a stale node succeeded without a cursor

**Found by** a model developer, by reading.

**Symptom.** A node had missed a rescale. A new consumer's `Fetch` there succeeded, but no task retained results for it.

**Cause.** The request listed the old tasks. When the node learned that they were deleted, they counted as ended, and so as registered.

**Fix.** If a task was deleted before its cursor was open, and the revision has changed, the request fails with `UNAVAILABLE`.

**Cost.** One retry.

**Test.** `TestFirstFetchOnAStaleNodeRegistersWithTheNewTasks`.
