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
about 9 s, and a further lost disk needs an absent voter's return or a forced recovery. No rule avoids that: the two absent
voters and one live one must be a quorum, so the other two cannot be. `furrow node revoke` releases a node that is gone for good.
Commands take two round trips there instead of one. A fleet still cannot resume without all of its last three nodes.

**Tests.** `TestFleetResumesWithoutAnyTwoNodesAfterShutdownNodeByNode`, `TestFiveNodesSurviveTwoLostDisksAfterAnAbsence`,
`TestOnlyDrainAndRevocationReduceVotersBelowFive`.
