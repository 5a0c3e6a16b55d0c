# LOSS-17: nodes that returned after a forced recovery stalled and erased logs

**Found by** an independent model tester of the operator's tools.

**Symptom.** Four of seven nodes processed and trimmed a log, and were switched off. The cluster was recovered on the other three, and
acknowledged 50 messages. When the four returned, logs with such a follower stalled. A move to one of them erased all 50.

**Cause.** A replica's first index and commit index only grew. Those of the discarded branch exceeded the salvaged log, so the replica
dropped its entries, and as an owner trimmed every other replica.

**Fix.** A replica stores the cluster generation of these bounds (rule 16 of `docs/replicated-log.md`). The first write, fence or
failover of a log of a later generation replaces them, and its manifest deletes the discarded entries. The same mistake was in three more places:

- A failover or a standby used the discarded manifest that an unrestarted node had in memory.
- Hot standbys and keyed directories survived the change of generation.
- A discarded task resubscribed to its recovered upstream task with a discarded position, which stopped that task as `data_unavailable`.

**Rejected.** Resetting at every write of a later generation: a salvage wrote to candidates before it had read their bounds, and would
then have adopted a trimmed log as an empty one.

**Cost.** One field in the replica record and two in messages, which older nodes ignore. A salvage takes one more round trip.

**Earlier releases.** Such a node applies its discarded bounds itself, and as an owner publishes them in a valid manifest, so no replica can refuse them.
A forced recovery is therefore refused while a reachable node runs an earlier release. A missing one gets the view, which stops its tasks, but cannot join
before its upgrade. Raising the protocol version at once was rejected: a returning majority could not read the view, and would continue as a second cluster.

After a recovery that an earlier release has run, an upgraded replica replaces its bounds at an old owner's manifest, or once its view shows that the salvage has ended.
The state of such a cluster names no founder of the generation, but `005bf5f` records the addresses that missed the recovery, as an independent model reviewer noted.
An upgraded voter refuses the join of an earlier release from such an address, unless the node has another disk. An upgraded node ignores that node's other messages while its
record is Down. Without a record its address is unknown, so that applies to every earlier release without one, until its join. On real processes, four nodes of `005bf5f` stayed Down
beside three upgraded voters, and joined after their upgrade.

This costs availability in such a cluster: a wiped node whose record was removed, or one that has rejoined and left again between two barriers, also needs the upgrade.
The reviewer's prototype ignored such a node even as a member. That was rejected, because it would stall the node's logs until the next barrier.

**What remains, and why.** A voter of an earlier release admits the node; on real processes, one such voter among upgraded ones sufficed. The node is then a member like any other, and the next barrier
prunes its address. As an owner, it publishes its discarded bounds in a valid manifest, which equals a real trim. No upgraded node can refuse that
(expected failure: `TestFencedNodeIsIgnoredAfterAVoterOfAnEarlierReleaseAdmitsIt` in `control`).

**Tests.** `TestReturningNodesDiscardTheLogsOfTheirGeneration` and `TestDiscardedTaskDoesNotStopItsRecoveredUpstreamTask` in `internal/testing/simulator`;
`recovery_release_test.go` in `control`; `TestOwnerOfProtocolVersion2ReplacesTheBoundsOfADiscardedGeneration` in `replog`.

## The end of the remaining cases

They all needed a running node of `53e6b59` or `005bf5f`, which [is now refused](../decisions/old-releases.md).
