# A task started with an edited file of its artifact

**Found by** an independent model tester, on real nodes.

**Cause.** A start checked only that the unpacked files existed. After another program or a task had edited or truncated one, later starts ran it and committed its outputs.

**Fix.** The list of files has a fingerprint of each one's type, size and modification time. A start that finds a difference unpacks the artifact again.

**Test.** `TestChangedFileIsUnpackedAgainAtTheNextStart`.
