# HANG-12: large messages used the WAL's last file

- **Found by:** an independent model tester of the storage.
- **Symptom:** On a file system of the size of `disk-limit`, a node never committed again, although half of its files were garbage.
- **Cause:** Garbage counted as free space, but compaction had to copy the whole backlog before it reached any. Payload took the files for those copies.
- **Fix:** Two segments are for compaction. Other writes wait in memory, readable and in order. They bypass the index, because compaction
  would otherwise drop a durable record before its replacement was durable. The capacity allows for the space that large records waste.
  A commit that waits for a file is logged.
- **Rejected:** Compacting within the write would hold the backlog in memory. Checks by each writer would miss spools and snapshots.
- **Cost:** Commits can wait for one pass of compaction. Empty disks with limits below 1 GiB have about 2 MiB less capacity.
- **Same mistake:** Each start took a file. With two free files or fewer, it now erases the end of the last segment and continues there.
- **Remains:** A directory that an earlier release has exhausted needs a few free segments on its file system once.
- **Tests:** `TestLargeWritesWaitForCompactionOnAFullFileSystem`, `TestRepeatedCrashesDuringCompactionExhaustNoFiles`,
  `TestStartWithoutSpareFilesRevivesNoTornWrite`.

One trigger remains open, found by an independent reviewer in 2 of 6 runs. If another program fills the file system during large publishes, admitted writes can exceed the
three spare files, because the free space is measured once a second. The only writer then waits for a file, and so do cursors and trims. One failed run logged no such wait, so
there may be a second cause. A fix must allocate files before admission, and was not attempted. `TestAdmittedWritesCommitAfterAnotherProgramFillsTheFileSystem` is the expected failure.
