# HANG-14: `Fetch` never returned a result that needed over 2 s to arrive

**Found by** an independent model tester of the clients.

**Symptom.** At 20 Mbit/s, a Python consumer on a node without a replica never got a result of 8 MiB.

**Cause.** Each `Fetch` subscribed anew, and discarded the partial transfer after 2 s.

**Fix.** The gateway keeps a slow transfer running between calls. The next call still reads the cursor, and adopts the transfer
only if it starts there. A call that has no other result waits while parts arrive, and Python stays on that node.

**Rejected.** Only waiting longer: each call would hold back the other partitions, and a client's timeout would restart the
transfer.

**Cost.** A node retains up to four transfers, of up to 17 MiB each, for a minute. A `Fetch` can outlast its `wait_ms`.

**Test.** `TestSlowTransferContinuesAcrossSubscriptions`.

**Regression.** A model tester of the fix found that Python then never left a node that was too slow. After half of its timeout it
now tries the configured nodes: `test_slow_fetch_stays_for_half_of_its_timeout`.
