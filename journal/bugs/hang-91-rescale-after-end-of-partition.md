# HANG-91: `consume` timed out if a rescale came between the answers of two partitions

- **Found by** a model developer, with a tester's script of random changes and node faults on real processes: one `consume` failed with `no progress within --timeout`,
  while the other consumers continued. The cause was found by reading and reproduced with a fake node. That it is the cause of that run is not proven.
- **Symptom.** A consumer with `StopAtEnd` neither returned a result nor ended. Nothing was lost. It was never released.
- **Cause.** One partition had caught up and stopped. A slower one then announced the rescale, so the consumer subscribed to the new tasks, as it must to be registered
  there. Their results waited for the end of the stopped partition, which it no longer read.
- **Fix.** Such tasks are registered, but start as stopped. Their results are for the next run.
- **Cost.** None.
- **Test.** `TestConsumerStopsAtTheEndIfARescaleFollowsTheEndOfOnePartition`.
