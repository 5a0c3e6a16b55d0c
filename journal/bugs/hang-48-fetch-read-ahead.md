# HANG-48: each `Fetch` pulled 1 MiB from every partition

**Found by** an independent model tester of the clients.

**Symptom.** Fetching one result of 192 partitions took 236 MiB, and 400 results of 4 KB put 46 MiB on the radio.

**Cause.** Each subscription had a fixed credit.

**Fix.** The partitions of a `Fetch` share 4 KiB for each requested result, and get more as their results are taken. A quota keeps
the fastest from filling the response. The streams of a stage share 32 MiB.

**Cost.** Results above 4 KiB take more round trips in a `Fetch`.

**Test.** `TestSubscriptionUsesItsOwnWindow`; "partitions share a fetch of large results" in `TestClients` checks the quota.

## One result from every partition

**Cause.** A partition sends at least one result, whatever its credit.

**Fix.** A `Fetch` opens all cursors, but starts the transfers of only four random partitions. It adds more as results arrive, while results of that size fit into the response.

**Rejected.** A strict credit: the node would not know how much to grant, and owners of earlier releases would ignore it.

**Cost.** Up to three more round trips for a backlog of small results in many partitions. Partitions that do not fit share the calls equally only on average.

**Test.** `TestFetchOfOneResultStartsFewTransfers`, `TestFetchAdmitsOnlyThePartitionsWhoseResultsFit`, `TestDeferredSubscriptionPullsNoResultBeforeResume`, `TestFetchReturnsTheResultsOfManyPartitions`.

## Long round trips

**Found by** an independent model tester: every `Fetch` failed at a round trip of 1.1 s. A first fix waited 6 s instead of 2 s for a partition with a live owner,
but only without results. One node of four still failed.

**Cause.** A trace showed that this node had the result after one round trip, and stopped waiting at 2 s. Opening a remote cursor takes two round trips,
so the check that all partitions retain results for a new consumer then refused the response. The 6 s were also a total, not a limit for each step.

**Wrong guess.** The failing node was taken for the slowest one. It was the fastest.

**Fix.** A `Fetch` that must register its consumer waits for the cursors of all partitions with live owners. The 6 s count from the latest
opening or first delivery of any partition.

**Cost.** Such a `Fetch` fails after 6 s instead of 2 s if an owner is live but does not answer.

**Test.** `TestFirstFetchWithAResultWaitsForTheCursorsOfDistantPartitions`, `TestFetchWaitsForALivePartitionBeyondTheFixedTimeout`.
The reproducer's 16 requests on four nodes all succeeded in two runs.
