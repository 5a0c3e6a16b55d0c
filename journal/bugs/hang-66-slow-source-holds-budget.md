# HANG-66: publishes that waited for a slow source blocked other pipelines

**Found by** an independent model tester of the clients.

**Symptom.** Three unary publishes of 13 MiB to a source with long steps made their node refuse every other large request.

**Cause.** A regression of [SECURITY-4](security-4-request-memory.md): a request kept its reservation until its step had committed.

**Fix.** It returns the reservation when it enters the gateway's queue, which has its own limit and a share for each pipeline.

**Cost.** That queue's 128 MiB now add to the pools, instead of overlapping them.

**Test.** `TestSlowSourceDoesNotBlockLargePublishesOfAnotherPipeline`.
