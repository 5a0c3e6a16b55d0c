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

## Another program fills the file system during large publishes

- **Found by:** an independent model checker of the first fix, in 2 of 6 runs.
- **Causes:** Admission counts free space that no file holds yet. The only writer then waited for a file, and so did cursors and trims. Without
  any wait, admitted writes could also take the files of compaction, or a record could leave the end of a segment unused; the reserve was then 0 for good.
- **Fix:** Before a batch of payload, the writer allocates its files and those that cursors and compaction need afterwards. If they are gone,
  the node restarts within its process, which withdraws the unacknowledged writes. The reserve allows for the unused end.
- **Rejected:** Letting deletions pass the waiting writes breaks their order, and a callback of `Sync` acknowledges all earlier writes.
  Allocating at admission would have to allocate the whole limit, because owners admit steps from reported free space.
- **Failed attempts:** The check twice refused writes that admission allowed on an unchanged disk, which could have repeated the restart: for the unused
  end of a segment, and for the batch's own padding. A seeded test of the two rules found both.
- **Cost:** One restart of that node. A growing store creates the files of a batch before it writes, instead of meanwhile.
- **Tests:** `allocation_test.go` in `wal`, and `TestNodeRestartsWithoutTheWritesWhoseSpaceWasTaken` in `daemon`.
