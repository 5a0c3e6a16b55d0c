# WRONG-40: a retried JSON command changed a recreated pipeline

- **Found by** an independent model tester of the clients, on real processes. It is a regression of the fix of [WRONG-20](wrong-20-update-retry-result.md), and was never released.
- **Symptom.** A pause or update without a pipeline `id` was repeated with its `requestId` after the name had been reused. It paused the new pipeline, or replaced its
  definition. A repeated deletion suspended the new sources for 8 s.
- **Cause.** The scope of the request id had the pipeline id to which the name resolved, so the retry counted as a new request. A deletion fenced the sources before it looked up its id.
- **Fix.** The scope has only fields of the request. A known deletion returns at once. An update without an `id` is answered from the state, and fails with `CONFLICT`
  if the pipeline's revision shows that it was another that it changed.
- **Cost.** As in `005bf5f`, a request id is not free again for a recreated pipeline, unless the request has that pipeline's `id`. If the new pipeline has had as many updates,
  the retry succeeds and returns its present definition.
- **Changed test.** `TestUpdateRetryReportsAnExistingRevision` required the second execution. It now requires `CONFLICT` and an unchanged pipeline, and the execution only with the new `id`.
- **Test.** `TestRetryWithoutAPipelineIDDoesNotChangeARecreatedPipeline`.
