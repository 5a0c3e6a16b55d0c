# LOSS-39: a deleted consumer moved the cursor of its successor

**Found by** a model tester, by reading. A model developer reproduced it.

**Symptom.** A consumer was deleted, and its name subscribed again to reread the retained results. An acknowledgement of the deleted one then
released them. A `Fetch` or a reconnection of the deleted one also recreated its cursor, which retained results without end.

**Cause.** Requests identified a cursor only by its name.

**Fix.** Opening a cursor returns a log index at which it existed. Later requests carry it, and fail if the cursor is absent or newer.

**Rejected.** Comparing the cursor's start index for equality: a checkpoint of an earlier release drops it, so replicas may disagree.

**Cost.** A `Fetch` and its response have about 40 bytes for each partition. A running consumer whose cursor is deleted now always fails, and must be opened again.

**What remains.** A request without the index, as from an earlier release, applies to the current cursor. So does a consumer's very first
request: its late copy equals that of a new consumer, and creates a cursor that `consumer list` shows. It releases nothing.

**Test.** "deleted consumer cannot move its successor" and "deleted consumer cannot recreate its cursor" in `TestClients`.

**After an update.** An independent model tester found that a refused `Fetch` created cursors in the tasks of a rescale. It now checks a known cursor first ("deleted consumer gets
no cursor in new tasks").

A stream does the same before it sends the layout of a new revision, as an independent model reviewer proposed. The check runs beside the sender,
so keepalives continue. It costs one request for each stream and update, and delays the layout by that, or by 2 s if the task does not answer.
`TestOnlyAStreamWhoseCursorWasDeletedGetsNoNewLayout` covers it. Five pipelines on real processes also no longer showed the bug.

**Without its earlier tasks.** If all tasks that the consumer knew were gone or unreachable, none could report the deletion. As the same reviewer proposed, a subscription to a task of a
later update now says that it is inherited. A task whose inheritance is complete refuses it if it has no cursor for it. A stream has a field for that, and `Fetch` derives it from `cursorIndexes`.
That also covers a deletion between the check and the subscription, which a suspended `consume` showed on real processes.

It could refuse a consumer that was not deleted, if an earlier run had left it with cursors in the old tasks alone, and this one started on a node that had missed the update. Its next run subscribes.
No consumer was refused in 3,758 fetches of 150 simulated histories of changes, or in 125 updates on real processes under faults.
Tests: `TestDeletedConsumerGetsNoCursorAfterAllItsTasksAreGone`, `…WhileItsTasksAreUnreachable`, `TestStreamOfAnInheritedConsumerFailsOnlyIfItWasDeleted`, `TestConsumerIsInheritedOnlyByTheGroupsOfALaterUpdate`.

**What remains after an update.** A deleted consumer whose earlier tasks do not answer subscribes to a new task whose inheritance is unfinished, or whose update preceded protocol 3. Only those tasks know
whether it has a cursor, so its request equals that of a consumer which must continue without a quorum. Nothing is lost, and a second deletion removes it.
`TestUnfinishedInheritanceRefusesADeletedConsumer` is an expected failure.
