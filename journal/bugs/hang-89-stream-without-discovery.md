# HANG-89: without discovery, a stream never left a detached node

**Found by** an independent model tester of the clients, on real processes.

**Symptom.** With `disable_discovery` and all addresses listed, `consume --follow` and `publish` stalled for as long as their node was cut off from the others.

**Cause.** Such a client dropped each route to ignore its addresses, and with it the node's report that it was detached.

**Fix.** It keeps that report, and searches the configured addresses.

**Cost.** Without a quorum, such a client repeats that search with a backoff, as others do.

**Test.** `TestStreamWithoutDiscoveryLeavesADetachedNodeForAConfiguredOne`.
