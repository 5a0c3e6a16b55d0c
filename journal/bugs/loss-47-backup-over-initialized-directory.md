# LOSS-47: a backup that was copied over another data directory lost its control records

**Found by** an independent model tester of the operator's tools, who let the agent start once, and then unpacked a backup into its directory.

**Symptom.** About half of such nodes ignored the backup, or kept its disk id without the votes, fences and manifests of its first segment. Nothing was logged.

**Cause.** Segment files have random names, so both sets remained. The replay took any change of the disk id for a corruption that an earlier start had handled.

**Fix.** The WAL refuses to open if its segments differ in the bits of the disk id that a corruption keeps. It changes no file.

**Earlier formats.** Releases before disk format 3 replaced the whole id, so the first fix exempted their segments. That left the bug: in one run over all 21 pairs of
seven such logs, three mixes opened under an old disk id without its vote. Their segments are now refused if two have the same sequence and other ids, which no corruption
causes, or another owner. Any other mix is harmless: the live segments of the longer log are consecutive, so the other log ends before them, and counts as released.
It cannot be told from the spare files of a repaired disk.

**Tests.** `mixed_directory_test.go` in `wal`.
