# HANG-81: a Go producer restarted a slow upload at each change of its route

**Found by** an independent model tester of the clients, at 500 kbit/s and a round trip of 400 ms.

**Symptom.** `furrow publish` of 2 MB started again about every 11 s, without a fault.

**Cause.** The upload filled the owner's link, so the owner reported itself detached for half a second. The stream moved to another node and back, and each move ended the upload.

**Fix.** While an upload that has taken 3 s is unacknowledged, the stream stays on its node, which forwards the message. It leaves only if that node stays detached for 8 s.

**Failed attempt.** Ignoring only the detachment. The full link also makes the owner count as degraded, so the task moved, and the stream followed it.

**Cost.** Such a stream needs 8 s to leave a node that is cut off. After a move of its task, it uses one more hop until it has no slow upload.

**What remains.** The client now sends the message once. In one run on an overloaded host, the task still moved twice during the transfers between the nodes,
and the message was not acknowledged after 220 s.

**Test.** `TestSlowUploadOutlastsBriefDetachments`, `TestSlowUploadLeavesANodeThatStaysDetached`, `TestSlowUploadFollowsARouteOnlyAfterItsAcknowledgement`.
