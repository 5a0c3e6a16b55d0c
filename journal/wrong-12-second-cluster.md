# WRONG-12: the first node formed a second cluster

**Found by** an independent model tester of the documented limits. A founder on an early copy of its disk, or a wiped one whose
installation script repeated the bootstrap, formed a second cluster with new nodes. The two gave different results.

**Cause.** A restarted sole voter took the answer of a wiped peer as proof that the cluster had not grown. A bootstrap asked only
the node's join addresses.

**Fix.** A restarted sole voter always waits for the grown cluster or the operator. Counting only peers with their recorded disks
would not do: they can be old copies too, or may have been away. The client asks all of its addresses before a bootstrap. The CLI
records each bootstrap beside the authority's key, and repeats it only on positive evidence or with `--force`.

A missing record at first counted as proof of a first bootstrap, although no cluster of an earlier release has one. `furrow init` now writes
an empty record, and only that, in a writable directory, allows a bootstrap without evidence.

**Remains.** A copy of the directory from before the bootstrap, a wiped node and no other node in reach are the same inputs as those of
the first bootstrap, which must succeed. So no program can refuse them. Go's `Client.Bootstrap` has no directory; its caller passes `EarlierAddresses`.

**Cost.** A founder that restarts before the cluster has three voters, also after a forced recovery, needs `cluster bootstrap`
again. A bootstrap takes 3 s longer if a configured address is silent. A first one without `bootstrap.json` needs three empty nodes or `--force`.

**Tests.** `TestRolledBackFounderTrustsNoPeerThatLostItsState`, `TestBootstrapNeedsEvidenceThatNoOtherClusterRuns`,
`TestForcedRecoveryAndSecondBootstrapAreGuarded`.
