# OTHER-11: a killed `consume` repeated up to 1,024 results

**Found by** an independent model tester of the clients.

**Symptom.** With a backlog and a reader of 40 results a second, SIGKILL repeated 20 s of output instead of about one.

**Cause.** The command acknowledged only at an empty buffer or after 1,024 results, and never while a write blocked.

**Fix.** It also flushes every 250 ms, and acknowledges what has been read while a write blocks. Writes have at most `PIPE_BUF`
bytes, so the written offset is exact.

**Rejected and failed attempts.** A flush by time alone, as first proposed, does not help while one write of 64 KiB blocks for
minutes.

**Cost.** One system call for each 4 KiB of output.

**Test.** `TestStandardStreamsAndFiles/CursorFollowsASlowReader`.

**Regression.** An independent model tester of this fix found that two commands which append to one file mixed their lines above 4
KiB. Only pipes and sockets now get small writes, and each write to a file has whole lines (`TestEachWriteToAFileHasWholeLines`).
