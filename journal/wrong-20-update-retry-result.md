# WRONG-20: a repeated update reported a result that did not exist

**Found by** an independent model tester of the control plane. A retry without `revision` reported revision 3 of a pipeline at
revision 2. After the pipeline was recreated, the same request id gave success and changed nothing.

**Cause.** The request id was scoped by the pipeline's name alone, and the response was built from the request.

**Fix.** From protocol 3, the scope has the pipeline's id, the requested revision and the definition; that of a pause has the id.
A request without a revision is answered from the state. A known retry skips the checks, which could have refused it.

**Second cause, found by reading.** The history of 2,048 submissions also took two entries for each rebalancing move. A fleet with
churn thus forgot a user's request id after 1,024 moves, without any other command. Moves now use the history of the cluster's own requests.

**Remains.** During an upgrade the scope is the old one, because all nodes must recognize a retry. An id is still forgotten after
2,048 other commands of users. Ids are arbitrary strings, so telling every used one from a new one takes state that grows without
bound, in each snapshot that a joining node downloads. A history for each pipeline would only move the limit. The fields `id` and `revision` make a
deletion or update safe at any age.

**Tests.** `TestUpdateRetryReportsAnExistingRevision`, `TestSubmissionsWithoutAnIDDoNotEvictThoseOfUsers`.
