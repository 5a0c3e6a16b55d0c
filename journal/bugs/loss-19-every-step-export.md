# The export of a large `every_step` stage could not be imported

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** at 9 MiB, the export exited 0 and the import failed with `TOO_LARGE`. At 16.5 MiB the file counted as damaged.
- **Cause:** the first page held the first chunk of the snapshot, which in that mode is all of it.
- **Fix:** the export divides that chunk into pages. The reader of state files accepts a page of any valid snapshot size and
  divides it, so files of `005bf5f` can be imported too.
- **Cost:** none. The file format is unchanged.
- **Test:** `TestExportDividesTheSnapshotOfEveryStepIntoPages`, `TestReaderDividesAPageWithAWholeSnapshot`.
