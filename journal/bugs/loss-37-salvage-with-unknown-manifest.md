# LOSS-37: a salvage took the bounds of a replica that had followed an unknown manifest

**Found by** a model developer, from reading. It was reproduced in the simulated cluster of `replog`.

**Symptom.** The surviving witnesses had missed a failover, and the surviving replica had restarted. After the forced recovery, the
entries of the later owner could never be read, although that replica had them all.

**Cause.** Replicas kept manifests only in memory, but their commit index on disk. The salvage applied that index to an older manifest,
which names another creating epoch for those entries.

**Fix.** The replica record holds the newest manifest, which only a salvage reads. If a replica has entries of an epoch that no
manifest lists, as on a disk of an earlier release, its commit index is limited to the entries that the manifest describes.

**Rejected.** Inferring runs from the stored entries: a replica may have a superseded entry and lack its replacement. Ignoring all
commit indexes: a released replica would then yield an empty log. A replica without any described entry keeps its commit index for that reason.

**Cost.** About 150 bytes in each replica record, and one more record for each manifest.

**Test.** `TestSalvageResumesFromARestartedReplicaThatFollowedALaterOwner` in `replog`.
