# HANG-25: a Go call stayed on a node that had lost the quorum

**Found by** an independent model tester of the clients.

**Symptom.** A `publish` was in `GetProducer` when its node was partitioned off. It failed at its timeout, while a later command
succeeded.

**Cause.** A call probed its node only for silence, and ignored that it reported itself detached.

**Fix.** An idempotent call then searches, and moves if another node has a quorum. Calls to a fixed node, such as a spool's, and
changes of the control state stay.

**Cost.** Without any quorum, a slow call probes all known nodes, at intervals that double up to 30 s.

**Test.** `TestCallLeavesNodeThatLosesTheQuorum`.
