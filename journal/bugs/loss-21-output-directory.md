# LOSS-21: concurrent `consume --output-dir` commands replaced each other's files

**Found by** an independent model tester of the clients.

**Symptom.** Two commands wrote a file of one name, both exited 0, and one payload was gone. With that flag, a redirected standard
output was never fsynced.

**Cause.** The check for an existing file and the rename were not atomic, and any read error counted as an absent file.
`syncOutput` returned after the directory.

**Fix.** An `flock` of the directory covers the check and the rename. Other read errors are returned. Both the directory and the
output are fsynced.

**Rejected and failed attempts.** `link` would need no lock, but FAT memory cards lack it, and `RENAME_NOREPLACE` exists only on
Linux.

**Cost.** Commands that share a directory write in turn. The lock does not span the hosts of a network file system.

**Test.** `TestOneOfConcurrentWritersGetsAResultFile`, `TestUnreadableResultFileIsNotReplaced`,
`TestRedirectedOutputIsSyncedBesideAnOutputDirectory`.

**Regression.** An independent model tester of this fix found that `flock DIR furrow consume` deadlocked. The lock is now a hidden
file for each result (`TestLockOfTheOutputDirectoryDoesNotBlockAResult`).
