# WRONG-20: a repeated update reported a result that did not exist

**Found by** an independent model tester of the control plane. A retry without `revision` reported revision 3 of a pipeline at
revision 2. After the pipeline was recreated, the same request id gave success and changed nothing.

**Cause.** The request id was scoped by the pipeline's name alone, and the response was built from the request.

**Fix.** From protocol 3, the scope has the pipeline's id, the requested revision and the definition; that of a pause has the id.
A request without a revision is answered from the state. A known retry skips the checks, which could have refused it.

**Remains.** During an upgrade the scope is the old one, because all nodes must recognize a retry.

**Test.** `TestUpdateRetryReportsAnExistingRevision`.
