# HANG-92: clients on a detached node missed a configured node with a quorum

**Found by** an independent model tester of the clients, on real processes.

**Symptom.** A vehicle lost the mesh, and still reached the API of a configured mast. Go streams stayed on the vehicle's node for 70 to 100 s, `pipeline submit` ended with `NO_QUORUM`,
and 14 of 32 Python calls failed after 60 s.

**Cause.** In Go, the silent learned addresses ranked before the mast. A stream tried one for each step of its backoff, and a call's search ended before it reached the mast.
Python's search took the first answer, which was always that of the local node.

**Fix.** A Go stream tries a configured node after each learned one, without a delay. A search that meets a detached node probes up to eight configured ones at once.
Python's search takes a detached node only if no other answers. The streams now continue after 5 s, and the Python calls take at most 7 s.

**Rejected.** A parallel search of all addresses for each stream. Without a quorum, all clients search, and their handshakes would load the nodes.

**Cost.** Without any quorum, a stream makes up to twice as many attempts, and a Python search waits 3 s for silent addresses.

**Test.** `TestStreamOnADetachedNodeTriesAConfiguredOneEarly`, `TestSearchProbesConfiguredNodesBeforeItReturnsADetachedOne`, `test_search_prefers_node_with_quorum_to_faster_detached_one`.
