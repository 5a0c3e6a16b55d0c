# OTHER-31: `consume --count` printed its results and then failed on a slow link

- **Found by** an independent model tester of the client fixes, on real processes.
- **Symptom.** A new consumer of 64 partitions with a backlog of 2,000 results of 4 kB, at 500 kbit/s, printed its one result.
  About 30 s later it exited with status 1: `partition 3 of stage "s" has not confirmed that it retains results`. Nothing is lost.
- **Cause.** `Consumer.Close` waits until every partition has registered the consumer. That confirmation travels with or behind
  results that were fetched ahead, which fill the link. The command extended the timeout of `Commit` while data arrives, but not that of `Close`.
- **Fix.** `Close` stops the streams, so it cannot be repeated like `Commit`. Its context now ends only when `LastTransferTime` has not
  advanced for `--timeout`. The tester's script exits 0, 42 s after the result.
- **Cost.** The command may wait for its whole read-ahead, at most 4 MiB or one result for each partition.
- **Test.** `TestConsumeWithCountSucceedsWhileOtherResultsArrive`, `TestTransferTimeoutContextExpiresAfterTheLastTransfer`.
