# WRONG-20: a repeated update reported a result that did not exist

**Found by** an independent model tester of the control plane. A retry without `revision` reported revision 3 of a pipeline at
revision 2. After the pipeline was recreated, the same request id gave success and changed nothing.

**Cause.** The request id was scoped by the pipeline's name alone, and the response was built from the request.

**Fix.** From protocol 3, the scope has the requested pipeline id and revision, and the definition; that of a pause has the id.
A request without a revision is answered from the state. A known retry skips the checks, which could have refused it.

**Second cause, found by reading.** The history of 2,048 submissions also took two entries for each rebalancing move. A fleet with
churn thus forgot a user's request id after 1,024 moves, without any other command. Moves now use the history of the cluster's own requests.

**Tests.** `TestUpdateRetryReportsAnExistingRevision`, `TestSubmissionsWithoutAnIDDoNotEvictThoseOfUsers`.

## A retry after the eviction of its id

**Found by** an independent model reviewer of the open bugs, who noted that the bound on the history excuses only requests that carry nothing but an id.

**Symptom.** After 2,048 other commands, a late pause, resume, drain or cancellation of a drain executed again and undid its successor. So did a submission
whose pipeline had been deleted. Updates and deletions of current clients name a revision or id, revocations are permanent, and the Python client sends none of these.

**Fix.** `Discover`, which precedes every attempt, returns the configuration epoch. The client sends it as `request_epoch`, and renews it only until an attempt may have
been proposed. The history of submissions keeps the highest epoch that it has evicted. An unknown id with an epoch that is not above it is recorded as expired, and changes nothing.
The check is part of the execution, because the node that resumes with a late request has a stale view. The id that `pipeline submit` prints for a repetition includes the epoch.

The evicted epoch changes only at a barrier, and stays 0 below protocol 3. Nodes of earlier releases, which drop the fields, therefore decide alike.

**Rejected.** Answering `OUTCOME_UNKNOWN`: clients retry that, and it is false for a first attempt with the epoch of a stale node. The answer is `CONFLICT`, which a client
already reports as `OUTCOME_UNKNOWN` after an unresolved attempt of its own. A node that has resent the request does the same.

**Cost.** Up to 10 bytes per request, `Discover` response and retained configuration, and no further call. A first attempt gets a needless `CONFLICT` if its node
catches up on more than 2,048 commands between the probe and the proposal.

**Tests.** `TestRequestExpiresOnlyWithTheConfigurationThatCanHaveExecutedIt`, `TestExpiredRequestIsDefiniteOnlyIfItWasSentOnce`, `request_epoch_test.go` in `client`, and
"reused request id" in `TestAPI`.

## What remains, and why

A request without the epoch of its first attempt: that of an earlier release, or a new call with only the caller's own id. After the eviction it differs from a new request in nothing but
an arbitrary string. Separating them takes the set of all ids, which grows without bound in each snapshot, and refusing both stops those clients
(`TestRetryWithoutAnEpochIsRecognizedUntilItsIDIsEvicted`). The same holds for a request that executed before protocol 3, while some nodes could not store or check an epoch;
that ends with the first eviction of a later configuration. Until then the scope of an id is also the old one, because all nodes must recognize a retry.

## Independent review

An independent model reviewer agreed that this is [inherent](../../docs/guarantees.md#inherent-limits). A node could refuse an id without an epoch once it has evicted one. But a caller that kept only its id
would then fetch a current epoch, and its retry would again equal a new request.
