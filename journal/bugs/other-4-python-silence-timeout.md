# OTHER-4: Python's silence timeout grew from node to node

**Found by** an independent model tester of the clients.

**Symptom.** Six silent addresses before five live ones failed a call after 60 s.

**Cause.** A call had one timeout, which every silent node multiplied by 1.5.

**Fix.** The silence timeout grows for each address separately. Only the wait for a node that answers probes grows across nodes.

**Cost.** None.

**Test.** `test_silent_nodes_do_not_lengthen_timeouts_of_others`.
