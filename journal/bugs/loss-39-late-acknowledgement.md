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

**When all its tasks are gone or unavailable,** none can report the deletion. From protocol 4, the node therefore records each deletion's scope in the pipeline's record,
with the task groups that no longer existed. A `Fetch` or a stream whose cursor index is below that scope, or in such a group, is refused before it learns of other tasks
(`TestDeletedConsumerGetsNoCursorAfterAllItsTasksAreGone`). The record is proposed after the deletion and for a day, so a deletion still needs no quorum; the update that
would expose the bug needs one too. Only a record's proof refuses a consumer: the indexes of an earlier cluster generation do not count, and neither does a task that is merely absent from the scope.
A pipeline keeps 64 deletions. Beyond those, or if the node restarts before a quorum returns, the cursor can still return; nothing is lost, and a second deletion removes it.

**Failed attempt.** A model developer built the reviewer's second proposal: a subscription to the task of a later update says that it is inherited, and a task whose inheritance is complete
refuses it if it has no cursor. That satisfied this test, and stopped a suspended `consume` on real processes. But a missing cursor is no proof of a deletion:

- An independent model tester fetched one stage and then another with the same `cursorIndexes`, and was refused (`TestConsumerMayFetchAnotherStageWithItsCursorIndexes`).
- Restricted to task groups of the same stage, it still refused consumers that nobody had deleted in 4 of 150 simulated histories, all of which removed a stage and added it again.
- An update before protocol 3 passes on no consumers, and an unfinished inheritance must accept every consumer, so that they continue without a quorum.

A running consumer that fails is worse than a cursor that returns, so the change was undone.

## Independent review

An independent model reviewer found the fix complete with a quorum, but not without one: the proposal exists only on the node that served the deletion.
That remainder loses nothing, so its row is [OTHER-36](other-36-deletion-record-lost.md).
