# OTHER-5: a late batch of an ended run failed the next appending run

**Found by** an independent model tester of the clients.

**Symptom.** Two runs began with the same header. The first run's batch arrived after the second run's header, and the second
failed with `PRODUCER_MISMATCH`.

**Cause.** The hashes matched, and nothing else told the runs apart.

**Fix.** An appending run ends the earlier ones at its start; see LOSS-11.

**Cost.** As for LOSS-11.

**Test.** `TestLaterRunEndsEarlierRun`, and "appending run refuses late requests" in `TestClients`.
