# HANG-47: `consume` and `fetch` failed while an old task was still running

**Found by** an independent model tester of the clients.

**Symptom.** After a rescale during a long step, `consume` timed out. `fetch` reported that partitions had not answered.

**Cause.** Both waited for the old tasks to end, although they had caught up.

**Fix.** `StopAtEnd` also ends a stage when all its task groups have caught up. `Fetch` returns nothing while newer results wait
for an old task.

**Rejected.** Stopping when only the oldest group has caught up: `consume` would exit 0 without results that were committed.

**Cost.** None.

**What remains.** `StopAtEnd` still waits for an old task if a newer one has results, because their order is promised.

**Test.** "consume ends before an old task does" in `TestClients`.
