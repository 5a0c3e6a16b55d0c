# HANG-83: the Python client left a node that was replicating its message

**Found by** an independent model tester of the clients, at 500 kbit/s and a round trip of 400 ms.

**Symptom.** A `publish` of 600 KiB failed after 60 s, and so did `flush`, although the message was stored.

**Cause.** The wait for the response allowed for one transfer at 1 Mbit/s. The node forwards the message, and its owner sends it to two replicas.

**Fix.** It allows for three transfers at 300 kbit/s. The reproducer now uploads once.

**Cost.** A node that answers probes and has a quorum, but does not answer a full batch of 256 KiB, is left after 30 s instead of 6 s.

**Regression.** An independent model tester found that a large `publish` then waited out its 60 s on a node of a minority. A node that reports itself detached
now gets the earlier allowance (`test_large_request_does_not_wait_for_replication_on_detached_node`).

**Test.** `test_three_transfers_at_500_kbit_do_not_repeat_request`.

**Large messages on a detached node.** An independent model tester of client records found that 6 MiB still used up the call's 60 s there.
That wait now takes at most a quarter of the remaining time (`test_largest_request_leaves_detached_node_before_its_deadline`). A fixed
cap of 5 s was not taken, because it would shorten the wait on a slow link on which no node has a quorum.
