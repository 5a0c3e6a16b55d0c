# LOSS-25: after a node's 16th start, marks no longer detected its rollback

**Found by** an independent model tester of the replicated log and its failover.

**Symptom.** A node with 17 restarts returned with a copy from before its last start. After two other losses, the task restarted empty.

**Cause.** A disk and its observers listed only its last 16 incarnations. A missing incarnation was taken as displaced by later ones, and
16 starts after a rollback displaced its evidence. An intact voter or replica could not be confirmed after 16 starts either.

**Fix.** A displaced mark moves to an archive, on the disk and on its observers. An audit asks for the archive from the incarnation in question on.
For marks of earlier releases, which have no start number, the observers' order decides.

**First attempt.** Numbering the starts told a lost incarnation from a displaced one, but not whether a displaced one had lost writes.

**Rejected.** Refusing a displaced incarnation would let two losses destroy an intact log. One flag per disk cannot tell whether the rollback preceded that incarnation.

**Cost.** About 20 bytes per start, on the node and on each observer, which are never deleted. An audit that needs the archive starts again once.

**Tests.** `TestRollbackIsDetected…`, `TestIntactDiskIsConfirmedAfterAnyNumberOfStarts` and `TestDuplicateAgentsThatFillTheHistoryAreNoRollback` in `diskmark`.
