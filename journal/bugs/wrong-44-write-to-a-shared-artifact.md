# WRONG-44: a task's write to a file of an artifact reaches other pipelines

**Found by** an independent model tester, on real nodes. Two pipelines had different programs and the same data file. After a task of one had
overwritten that file, the running task of the other emitted the new content.

**Cause.** Working directories consist of hard links to one unpacked copy of each artifact. Only the start of a task checks the files.

**Open.** Copies would multiply the disk space of a model, and the time of an update. Read-only modes do not bind root, and break programs that write to their own files.
A read-only mount in the sandbox, or reflinks where the file system has them, were not tried.

**Test.** `TestWriteOfOneStageDoesNotReachAStageWithOtherArtifacts` is an expected failure.
