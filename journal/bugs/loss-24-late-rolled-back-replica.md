# LOSS-24: a rolled-back replica that returned late was adopted before its marks were read

**Found by** an independent model tester of the replicated log and its failover.

**Symptom.** Two replicas counted as lost when the third returned with an old copy of its disk. The task restarted empty, and 200 messages stayed lost when the intact replicas returned.

**Cause.** The failover accepted the verdict `Unknown` once its own fence request was overdue, even in the call that started the audit.

**Fix.** `Unknown` counts only when the audit is complete: the replica has reported, and each observer has reported, is absent, or has
been silent for 7 s. The tester's lead about early `Intact` verdicts was right too, in two ways. A majority of outdated observers no longer
overtakes a live one for 1 s, and the audit also asks the nodes that the replica would have chosen after the copy was made.

**Not changed.** A fence quorum of witnesses whose silent members are all lost reads no marks. It fails only if every witness that
stored the manifest is lost or rolled back.

**Cost.** An audit asks about ten nodes instead of five. A failover from restarted replicas waits 1 to 2 s longer if one of them is silent and not yet Down.

**Tests.** `TestLateRolledBackReplicaIsNotAdopted` in `replog`; `TestOutdatedMajorityDoesNotOvertakeALaterMark` and
`TestObserversThatTheOldDiskDoesNotNameAreAsked` in `diskmark`.
