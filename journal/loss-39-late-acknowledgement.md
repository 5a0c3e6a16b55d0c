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
no cursor in new tasks"). A deleted consumer that still runs does subscribe to new tasks if it uses streams, or if all its known tasks are gone. Nothing is lost, and a second deletion removes it.
`TestDeletedStreamingConsumerGetsNoCursorInNewTasks` shows the open case of `consume --follow` and an added stage, as an expected failure.
