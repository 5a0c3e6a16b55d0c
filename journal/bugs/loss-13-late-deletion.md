# LOSS-13: a deletion took effect a second time

**Found by** an independent model tester of the clients.

**Symptom.** `consumer delete` and `producer delete` moved to another node and succeeded. The first node returned, and deleted the
new consumer and producer of those names.

**Cause.** A deletion named no incarnation, yet was repeated as if it were idempotent.

**Fix.** Cursors and producers store the log index at which they began. The client first reads each task's next index, and the
deletion applies only to what began up to it.

**Rejected.** Logging request ids: the request of a command that timed out could still arrive after the operator had repeated the
command and reused the name.

**Cost.** One more commit for each deletion, and a few bytes for each cursor and producer. It needs protocol version 3 on all
nodes.

**Test.** `TestRepeatedDeletionDoesNotAffectReusedName` and `TestCheckpointKeepsIdentitiesOfProducersAndCursors`.

**Regression.** A model tester of the fix found that one unavailable task kept `consumer delete` from freeing the others. The scope
now marks such a task, and the deletion applies to the rest before it fails: "deletion frees the available stages" in `TestClients`.

The same tester noticed that a retry then prepared a new scope, which could cover a reused name. It now keeps the first index of
each task (`TestRetriedDeletionKeepsItsFirstScope`).

## Requests without a scope or cursor index

The node receives the same bytes in the same state, whether they are a late copy or the operator's deliberate second deletion. It must execute both or refuse both,
and now refuses both: the manual has prescribed two steps since `bbb3013`, and earlier clients are no longer served.

An acknowledgement without `cursorIndex` is refused only if the task has deleted a cursor of that name. It remembers the hashes of 256 names, and then refuses all such acknowledgements.
The pipeline's record of deletions could not decide this, because the node that delayed the request has a stale view.

**Rejected.** A node could keep a scope with the QUIC connection, refuse once, and execute only a later repetition. That covers neither JSON nor acknowledgements.

**Tests.** "repeated deletion without a scope" in `TestClients`, and `TestAcknowledgementNeedsItsCursorIndexOnceTheNameWasDeleted`.

**A regression of the refusal.** An independent model tester deleted and reused one name between updates, and `consume` failed with "cursor_index is required".
A client follows a route with a second stream, which has no index if the first has not answered yet. An acknowledgement that reached it before its own cursor was open
went out without one. It now waits for that (`TestStreamWithoutACursorIndexMayAcknowledgeBeforeItIsOpen`). One in a stream's first request is still refused.
