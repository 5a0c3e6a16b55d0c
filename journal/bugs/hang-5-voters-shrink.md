# HANG-5: voters shrank as nodes left

**Found by** an independent model tester of the documented limits. After a shutdown node by node, six of seven nodes had no
quorum. Five nodes that had shrunk to four voters stopped after two lost disks. The simulator's trials had hidden the second
case: they forced a recovery whenever a shrunken quorum was destroyed.

**Cause.** The scheduler sized the voters by the nodes that were up, and restarted voters reconfigured to those that answered.

**Fix.** Both keep absent voters, up to five in all, until a node replaces them. Only a drain or a revocation goes below that.
The forced recovery is removed from the trials. Four changes keep such a configuration nearly as available as the shrunken one:

- Disk marks verify a voter without the observers that are Down.
- If all voters answer except those that consensus has marked Down, they resume after 7 s even with two rolled-back disks.
  The first attempt lacked this, and `TestFourLiveNodesSurviveTwoRollbacks` hung.
- A retained voter that returns counts unless a mark shows its rollback. A tester of this fix found that it otherwise could not
  stand in for one of the last three nodes (`TestReturningVoterReplacesOneOfTheLastThreeNodes`).
- Nodes learn the address of a voter whose record was removed.

A random trial then showed three voters growing to four with a node that had just been lost, and retaining it. A small
configuration now grows only if all of its voters answer (`TestSmallConfigurationDoesNotGrowWithASilentVoter`).

**Cost.** While five voters include two absent ones, or four include one, a restart of a live voter stops the control plane for
about 9 s. `furrow node revoke` releases a node that is gone for good.
Commands take two round trips there instead of one. A fleet still cannot resume without all of its last three nodes.

**A regression, found by an independent model tester of the fix.** Three live nodes with retained voters needed each of the three,
so a new node could not replace the next one that left. `005bf5f` had shrunk to three voters, of which two continue.

- With one retained voter, an attempt failed. The scheduler moved that voter to the end of the configuration, and two unrestarted voters of
  the first three were a quorum after 7 s. Such a pair intersects any three of the four, but in one voter only. An independent model tester
  rolled that one back, and restarted it beside the other two, which are most of its mark observers. Both sides then acknowledged
  submissions. Distrusting such a voter would give up the resumption without one node, for which the fourth is retained. The attempt was reverted.
- With two, no fix is possible. Let A, B and C be live, and D and E absent. To resume without any two nodes, C, D and E must decide
  without A and B. They cannot tell whether those are off or out of range. So A and B must never decide without one of
  C, D and E, who do not know of any new node. Majorities of five are a maximal quorum system: each further quorum is disjoint from one of them.
- Rejected: releasing D and E after some time, or when C stops cleanly, gives up the resumption. Counting a voter that returns
  with an empty disk is unsafe, because it may have completed the other quorum before the wipe.
- A new node replaces an absent voter within two seconds, so the fleet stops only if it falls to two live nodes. It then
  resumes with any of the missing voters, or after a forced recovery.

**Tests.** `TestThreeLiveNodesAreReplacedOneByOne`, `voter_limits_test.go`, `TestFleetResumesWithoutAnyTwoNodesAfterShutdownNodeByNode`, `TestFiveNodesSurviveTwoLostDisksAfterAnAbsence`,
`TestOnlyDrainAndRevocationReduceVotersBelowFive`.

## Independent review

An independent model reviewer agreed that this is [inherent](../../docs/guarantees.md#inherent-limits). The tests now also require that one returning voter ends the wait.
