# OTHER-23: clients stayed on a degraded node that had too little CPU

**Found by** an independent model checker of the tests. `TestOwnerIsReplacedForEachGrayFault/slow_cpu` failed on 5 of 24 seeds.
It was shown only in the simulator, whose timers do not wait for the CPU and so starve the inbox more than a real node's do.

**Symptom.** The node lost its tasks within 1.4 s, but a consumer of another node's task got no result for up to 6 s.

**Cause.** A node tells its clients to leave when it receives its peers' votes. Those waited 4 to 5 s behind hundreds of other urgent
messages. Its keepalives continued, so the clients stayed.

**Fix.** A node's routes also say that it is detached while its urgent messages wait 500 ms on average. The worst latency of the
24 seeds fell from 6.5 to 4.1 s.

**Failed attempt.** With a threshold of 1 s, one seed still took 5.1 s.

**Cost.** When all nodes are that slow, streams look for another node, with backoff. With a quarter of the CPU on all nodes, the median
latency of four seeds changed by -2% to +9%. With 0.6 of the CPU, nothing changed.

**Test.** `TestStarvedNodeDetachesWithoutTheVotesOfItsPeers`.
