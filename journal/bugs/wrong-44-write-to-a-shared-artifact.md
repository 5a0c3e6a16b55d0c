# WRONG-44: a task's write to a file of an artifact reaches other pipelines

**Found by** an independent model tester, on real nodes. Two pipelines had different programs and the same data file. After a task of one had
overwritten that file, the running task of the other emitted the new content.

**Cause.** Working directories consist of hard links to one unpacked copy of each artifact. Only the start of a task checks the files.

**Fix.** Linked files are read-only, but modes do not bind root, and a task can change them. So only the revisions of one stage share links, which is all that an update needs.
A node of root also gives them to a user that the task's namespace does not map, so that its tasks can neither write them nor change their mode.

| Rejected | Reason |
| --- | --- |
| A copy for each revision | It doubles the space of a model during each update. |
| A read-only mount of each file | An environment has tens of thousands, and Landlock has no equivalent. |
| A read-only mount of each directory | Python could not write `__pycache__`, and would compile its modules at each start. |
| An overlay for each process | It needs Linux 5.11 and extended attributes, and a `chmod` would copy a model beyond the disk limit. |

**Cost.** Two stages with the same model on one node unpack it twice. They still share its chunks.

**What remains.** A task that overrides the mode of its own artifact's file changes it for its stage on that node, including another revision that runs during an update.
So does any write of root without a mount namespace. The partitions of a stage have always shared their directory.

**Tests.** `TestWriteOfOneStageDoesNotReachAStageWithOtherArtifacts`, `TestTaskOfRootCannotChangeTheFilesOfAnotherRevision`, `TestOnlyFilesThatOtherStagesMayShareAreReadOnly`.
