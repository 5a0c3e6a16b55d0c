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

**Test.** `TestFetchAdmitsOnlyThePartitionsWhoseResultsFit`, `TestDeferredSubscriptionPullsNoResultBeforeResume`, `TestFetchReturnsTheResultsOfManyPartitions`.

**Long round trips.** An independent model tester found that every `Fetch` failed at a round trip of 1.1 s. Without results, it now waits 6 s instead of 2 s for a partition with a live
owner (`TestFetchWaitsForALivePartitionWithLongRoundTrips`). Three of four nodes then return the result, so a client that changes nodes progresses. The failure of the fourth was not traced.
A `Fetch` still fails if a live owner takes more than 6 s in total, which `TestFetchWaitsForALivePartitionBeyondTheFixedTimeout` shows in virtual time, as an expected failure.
