# LOSS-47: a backup that was copied over another data directory lost its control records

**Found by** an independent model tester of the operator's tools, who let the agent start once, and then unpacked a backup into its directory.

**Symptom.** About half of such nodes ignored the backup, or kept its disk id without the votes, fences and manifests of its first segment. Nothing was logged.

**Cause.** Segment files have random names, so both sets remained. The replay took any change of the disk id for a corruption that an earlier start had handled.

**Fix.** The WAL refuses to open if its segments differ in the bits of the disk id that a corruption keeps. It changes no file.

**Limit.** Earlier releases replaced the whole id, so their segments are compared only if they do not precede the first one of disk format 3.

**Test.** `TestSegmentsOfTwoDirectoriesAreRefused` in `wal`.
