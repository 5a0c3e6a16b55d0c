# WRONG-9: a queued message undid `producer delete`

**Found by** an independent model tester of the clients.

**Symptom.** A message waited in a paused task while its producer was deleted. The next run under that name exited 0, and stored
nothing.

**Cause.** The step of the queued message stored the producer's position again. The same happened after `ForgetProducer`.

**Fix.** The deletion marks the queued messages, whose steps then store no position. It also ends the producer's runs in every
partition, so that no late first message recreates it.

**Rejected.** Waiting for the queue: the deletion would fail while the pipeline is paused, and take effect later.

**Cost.** It needs protocol version 3 on all nodes.

**Test.** `TestQueuedMessageDoesNotRestoreProducer`, and "deleted producer cannot use another partition" in `TestClients`.
