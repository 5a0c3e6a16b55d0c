# HANG-61: an empty node adopted the remnant of an earlier cluster

**Found by** a model developer, by reading, and reproduced in the simulator. One forgotten node of an earlier cluster of the same authority
polls the addresses of its former members. A wiped one fetched its view, and then ignored the present cluster until it was wiped again.

**Cause.** An empty node fetched from the first peer with a higher position, whether or not it had asked that peer.

**Fix.** It fetches at once only from a join address with a quorum, from its only join address, or from a founder that it has permitted
to bootstrap. Without join addresses, it asks each poller whether it has a quorum. It accepts any other cluster 3 s after the first contact,
and refuses a bootstrap meanwhile. It cannot refuse such a cluster for good: one without a quorum may need the report of a wiped voter.

**Cost.** A wiped node whose join addresses show no quorum finds its cluster 3 s later.

**Remains.** A node that reaches only the remnant for 3 s still adopts it. Nothing on an empty disk names the right cluster, and the remnant sends
the same messages as the right one without a quorum. Refusing it would leave that one waiting for a wiped voter whose join addresses are gone. Only an adoption that
can be undone would help. That needs messages between clusters, which HANG-18's filter drops, and a node that erases its own disk; it was not built.

**Tests.** `TestEmptyNodeIgnoresTheRemnantOfAnEarlierCluster`, `TestEmptyNodeLeavesARemnantThatWasItsOnlyContact` (expected failure).
