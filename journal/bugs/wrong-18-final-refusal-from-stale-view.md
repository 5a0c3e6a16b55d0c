# WRONG-18: a stale node gave final refusals

**Found by** three independent model testers, of the control plane, the clients and recorded histories. A node that was cut off
answered `NOT_FOUND` for an acknowledged pipeline, and `CONFLICT` for the acknowledgement of a rescaled stage's result.

**Cause.** The API took a miss in its own view as proof.

**Fix.** A missing pipeline, node or revision is final only after a read through consensus. One interceptor does the same for each
`NOT_FOUND`, `CONFLICT` and `INVALID_SPEC` of a request that has used a pipeline's record. Without a quorum the answer is
`NO_QUORUM` or `UNAVAILABLE`, which clients retry. The reads by name are operations that always fail, so that every protocol
version executes them.

**Cost.** Such a refusal takes a consensus round. Without a quorum, a misspelled name is retried until the client's timeout.

**Test.** `TestStaleNodeGivesNoFinalOrConfirmedAnswer`.
