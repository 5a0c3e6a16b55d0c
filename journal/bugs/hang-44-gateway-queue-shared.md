# HANG-44: a paused pipeline made a node refuse all other pipelines

**Found by** an independent model tester of the clients.

**Symptom.** Five images of 14 MiB waited for a paused pipeline, and one line for another got `BACKPRESSURE` for 45 s.

**Cause.** All pipelines shared the gateway's 64 MiB.

**Fix.** Beyond that limit, each pipeline may still queue 1 MiB, and up to 128 MiB in all also one larger batch.

**Rejected.** Polling large requests sooner: clients would then upload them again every few seconds.

**Cost.** A gateway can hold about twice as much while several pipelines stall.

**Test.** `TestStalledPipelineDoesNotBlockOthers`.
