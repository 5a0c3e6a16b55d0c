# LOSS-25: after a node's 16th start, marks no longer detected its rollback

**Found by** an independent model tester of the replicated log and its failover.

**Symptom.** A node with 17 restarts returned with a copy from before its last start. After two other losses, the task restarted empty.

**Cause.** A disk lists its last 16 incarnations. Once that list was full, a missing incarnation was always taken as displaced by later ones.

**Fix.** Marks number the starts of a disk. An incarnation was displaced only if its number precedes the oldest listed one. For marks of
earlier releases, which have no number, the observers' order decides.

**Remains.** Marks say nothing about a run that 16 later starts have displaced, so a replica that restarts that often before any
failover reads it is accepted unverified if the other two are lost. Refusing it would let two losses destroy an intact log.

**Cost.** One field in marks, which older nodes ignore.

**Tests.** `TestRollbackIsDetectedWithAFullHistory`, `TestRollbackWithAFullHistoryIsDetectedWithoutStartCounts` and
`TestDisplacedIncarnationIsNoRollback` in `diskmark`.
