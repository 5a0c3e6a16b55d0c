# A large payload arrived with 32 KiB from another offset

**Found by** an independent model tester, in a client record of real processes, before any release had the code.

**Symptom.** A task or a consumer received a payload above 500 KiB with the right size and changed bytes, and no error. One of 311 large results in three long runs had that.
With more large messages and only faults of disks and holders, it took about a minute.

**Cause.** A session delivers a large payload in ranges: as bytes from the owner's log, or as references if the reader's node stores that entry. An owner that lacks an entry, after a failover or
damage, fetches it from another replica, so its read is asynchronous. If a repair gave the reader's node that entry meanwhile, the session sent a reference and advanced.
The read then completed, and its bytes were sent for the next offset, or as the start of the next message. No checksum covers a payload between two tasks.

**Evidence.** A temporary build logged each read that completed at another offset. Two changed payloads had the bytes of exactly those offsets, such as 2,359,269 in place of 2,392,037.

**Fix.** A completed read counts only if the session is still at its message and offset. A resume offset that applies late, at the switch to protocol 4, discards the loaded range too; reading found that case.

**Tests.** `TestRangeThatReferencesOvertookIsDiscarded` and `TestRangeIsDiscardedWhenProtocol4AppliesTheResumeOffset`. The simulator's trials of large messages had not found it.
