# OTHER-31 (open): `consume --count` prints its results and then fails on a slow link

- **Found by** an independent model tester of the client fixes, on real processes.
- **Symptom.** A new consumer of 64 partitions with a backlog of 2,000 results of 4 kB, at 500 kbit/s, printed its one result.
  About 30 s later it exited with status 1: `partition 3 of stage "s" has not confirmed that it retains results`. Nothing is lost.
- **Cause.** `Consumer.Close` waits until every partition has registered the consumer. That confirmation travels with or behind
  results that were fetched ahead, which fill the link. The command extends the timeout of `Commit` while data arrives, but not that of `Close`.
- **Left to try.** `Close` stops the streams, so it cannot be repeated like `Commit`. Give it a context that ends only when
  `LastTransferTime` has not advanced for `--timeout`. A draft of that satisfied the test; it has not run on real processes.
- **Test.** `TestConsumeWithCountSucceedsWhileOtherResultsArrive` is an expected failure. The same command succeeds there with a longer timeout.
