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
The state of such a cluster names no founder of the generation, so it still accepts the log messages of a returning node of an earlier release, whose discarded trims can erase the log
(expected failure: `TestNodeOfAnEarlierReleaseIsIgnoredAfterARecoveryByAnEarlierRelease` in `control`).

**What can and cannot be fixed there.** This file first claimed that no new code takes part. An independent model reviewer corrected that: in the test, an upgraded node accepts the
messages, and `005bf5f` already records the addresses that missed the recovery. Upgraded nodes could ignore a sender without an origin at such an address, and refuse its join.
A prototype of the first half ended the expected failure, but that overstates it. A voter of an earlier release can still admit the node, and the next barrier then prunes its address.
Until that barrier, the upgraded nodes would ignore a member, which can stall its logs. The prototype also missed nodes whose records were removed, so it was not adopted.
No fix exists where the admitting voter or the owner runs an earlier release: a manifest with discarded bounds is then a valid one of the current owner, and equals a real trim.

**Tests.** `TestReturningNodesDiscardTheLogsOfTheirGeneration` and `TestDiscardedTaskDoesNotStopItsRecoveredUpstreamTask` in `internal/testing/simulator`;
`recovery_release_test.go` in `control`; `TestOwnerOfProtocolVersion2ReplacesTheBoundsOfADiscardedGeneration` in `replog`.
