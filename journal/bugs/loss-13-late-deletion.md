# LOSS-13: a deletion took effect a second time

**Found by** an independent model tester of the clients.

**Symptom.** `consumer delete` and `producer delete` moved to another node and succeeded. The first node returned, and deleted the
new consumer and producer of those names.

**Cause.** A deletion named no incarnation, yet was repeated as if it were idempotent.

**Fix.** Cursors and producers store the log index at which they began. The client first reads each task's next index, and the
deletion applies only to what began up to it. For a request without these indexes, the node reads them, and gives up if that takes
over 2 s.

**Rejected.** Logging request ids: the request of a command that timed out could still arrive after the operator had repeated the
command and reused the name.

**Cost.** One more commit for each deletion, and a few bytes for each cursor and producer. It needs protocol version 3 on all
nodes.

**What remains.** A request without a scope, as older clients send it, is not protected against a delay before it reaches the
node.

**Test.** `TestRepeatedDeletionDoesNotAffectReusedName` and `TestCheckpointKeepsIdentitiesOfProducersAndCursors`.

**Regression.** A model tester of the fix found that one unavailable task kept `consumer delete` from freeing the others. The scope
now marks such a task, and the deletion applies to the rest before it fails: "deletion frees the available stages" in `TestClients`.

The same tester noticed that a retry then prepared a new scope, which could cover a reused name. It now keeps the first index of
each task (`TestRetriedDeletionKeepsItsFirstScope`).

## Why a deletion without a scope cannot be protected

The node receives the same bytes in the same state, whether they are a late copy or the operator's deliberate second deletion. The released request has no id
and no time, and the documented curl call does not retry. The node must execute both or refuse both, and a refusal breaks every such call to prevent a fault that
needs a delayed request and a reused name. An acknowledgement of an earlier release likewise names only the result, and not the cursor.

This file first claimed that a node can ask no released client anything. An independent model reviewer corrected that: the released Go client and CLI retry
`UNAVAILABLE`. A node could prepare a scope, keep it with the QUIC connection, refuse once, and execute only a repetition that arrives after the refusal. That was not built.
It covers neither JSON nor acknowledgements, and the deletion would succeed only if the retry reached the same node, which those clients avoid after that error.
