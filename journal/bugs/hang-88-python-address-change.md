# HANG-88: a Python call waited on a dead connection after its machine's address had changed

**Found by** an independent model tester of the clients, on real processes.

**Symptom.** The address changed within 1.5 s of the end of an upload of 600 KiB. `publish` failed after 60 s, although the message was stored.

**Cause.** An idle socket of the old address gets no error, and the probe opened later, from the new one. Only the allowance for the replication
ended the attempt, and [HANG-83](hang-83-python-replication-timeout.md) had made that longer than the call's timeout.

**Fix.** The attempt ends if its probe reaches the same peer from another local address. The reproducer returns after 10 s.

**Not built.** TCP keepalives, which would also find a NAT mapping that is lost in those 1.5 s. Such a call still waits for the allowance.

**Cost.** One repetition of a slow request if a route changes while the old address still works.

**Test.** `test_request_is_repeated_after_local_address_changes`.
