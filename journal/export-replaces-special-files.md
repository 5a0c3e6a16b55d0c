# An export replaced a FIFO, a device or a symbolic link

- **Found by** an independent model tester, as a lead.
- **Cause.** The export renames a complete file to its path, whatever is there.
- **Fix.** It follows a link to an existing file, and refuses a path that is not a regular file. `-` writes to those.
- **Cost.** None. A link without a target is still replaced.
- **Test.** `TestExportKeepsLinksAndSpecialFiles`.
