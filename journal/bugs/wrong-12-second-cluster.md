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

**Cost.** A founder that restarts before the cluster has three voters, also after a forced recovery, needs `cluster bootstrap`
again. A bootstrap takes 3 s longer if a configured address is silent. A first one without `bootstrap.json` needs three empty nodes or `--force`.

**Tests.** `TestRolledBackFounderTrustsNoPeerThatLostItsState`, `TestBootstrapNeedsEvidenceThatNoOtherClusterRuns`,
`TestForcedRecoveryAndSecondBootstrapAreGuarded`.

## An interrupted first bootstrap

**Found by** an independent model reviewer of the open bugs. The CLI replaced the empty record only after an answer. A lost answer, a timeout or a signal thus left
a running cluster and a record that allowed a second one.

**Fix.** The CLI writes the addresses after the founder has answered a probe, and before the request. It restores the empty record only if the founder refuses the request.
Writing them at the start was rejected: a script that retries until its node is up would then need `--force`.

**Cost.** One round trip and one fsync. If an interrupted request had no effect, the next bootstrap needs three empty nodes or `--force`.

**Test.** `TestFirstBootstrapIsRecordedUnlessItHadNoEffect`.

## Concurrent bootstraps

**Found by** a model, by reading. Two commands in one directory both read the empty record and sent a request, and a refused one could then restore the empty record.

**Fix.** The CLI holds a lock on `authority.pem` from before it reads the record, so the second command waits and finds the addresses. A file system without locks has no such protection.

**Test.** `TestConcurrentBootstrapsSendOneRequest`.

## What remains, and why

Take a copy of the directory from before the bootstrap, or a Go program without `EarlierAddresses`, and a wiped node that reaches no other. Every party then has the inputs
of the first bootstrap, which must succeed, so no program can refuse them. Tests: `TestBootstrapWithAnEarlierCopyOfTheRecordCountsAsTheFirst` for the client, and
`TestWipedIsolatedFounderAcceptsABootstrapLikeANewNode` for the node.

## Independent review

An independent model reviewer agreed that this is [inherent](../../docs/guarantees.md#inherent-limits). Requiring `EarlierAddresses` would not help, because a first bootstrap has none.
