# An export replaced a FIFO, a device or a symbolic link

- **Found by** an independent model tester, as a lead.
- **Cause.** The export renames a complete file to its path, whatever is there.
- **Fix.** It follows a link, and refuses a path that is not a regular file. `-` writes to those.
- **Cost.** None.
- **Missed at first.** Another model tester showed that a link to a missing file was still replaced.
- **Test.** `TestExportKeepsLinksAndSpecialFiles`, `TestExportFollowsLinksToAMissingFile`.
