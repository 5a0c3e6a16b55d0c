# WRONG-44: a task's write to a file of an artifact reaches other pipelines

**Found by** an independent model tester, on real nodes. Two pipelines had different programs and the same data file. After a task of one had
overwritten that file, the running task of the other emitted the new content.

**Cause.** Working directories consist of hard links to one unpacked copy of each artifact. Only the start of a task checks the files.

**Partial fix.** Linked files are read-only, so the write fails. A stage with one artifact and no `mount` keeps a writable copy, to which nothing is linked.

**Open.** Modes do not bind root, and a task can change them. Copies would double the disk space of a model during each update, which the disk limit does not allow for.
A read-only mount in the sandbox, or reflinks where the file system has them, were not tried.

**Tests.** `TestOnlyFilesThatOtherStagesMayShareAreReadOnly`. `TestWriteOfOneStageDoesNotReachAStageWithOtherArtifacts` is an expected failure.
