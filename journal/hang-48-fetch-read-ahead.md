# HANG-48: each `Fetch` pulled 1 MiB from every partition

**Found by** an independent model tester of the clients.

**Symptom.** Fetching one result of 192 partitions took 236 MiB, and 400 results of 4 KB put 46 MiB on the radio.

**Cause.** Each subscription had a fixed credit.

**Fix.** The partitions of a `Fetch` share 4 KiB for each requested result, and get more as their results are taken. A quota keeps
the fastest from filling the response. The streams of a stage share 32 MiB.

**Cost.** Results above 4 KiB take more round trips in a `Fetch`.

**What remains.** Each partition still sends at least one result for each call.

**Test.** `TestSubscriptionUsesItsOwnWindow`; "partitions share a fetch of large results" in `TestClients` checks the quota.
