# Nodes kept acknowledging after their WAL files were deleted

**Found by** a trial of other systems' public bug reports: `rm data*/wal/segment-*`, a publish 45 s later, and a restart.

**Cause.** Writes, fsyncs and the scrub all use open descriptors, which work on an unlinked file. Nothing looked at a path again.

**Fix.** After its fsync, a commit compares the device, inode and size at its file's path with those of the open file. The pool does so for
all files every second. When the store ends with files missing, the daemon copies them back from the descriptors and restarts in its process.

| Option | Outcome |
| --- | --- |
| Only exit | No false acknowledgement, but the exit closes the last copy of everything acknowledged earlier. One cleaner that runs on all nodes loses all data. |
| `fstat` and a link count of 0 | Misses a moved file or parent, and a replaced directory. |
| inotify | Asynchronous, so commits pass before the event; Linux only; needs a watch on each parent. |
| Restore the data directory too | After a move or an unmount, the original becomes an outdated copy that the operator will start from. `rm -r` of a running node also races with it. |
| **Restore inside the locked data directory, and otherwise exit** | Chosen. It waits 1 s first, so that a recursive deletion can reach the directory. A replaced file is never overwritten. |

**Other files of a node.** Deleting `lock` let a second agent open the directory, which is now locked itself. A deleted artifact or Python package
made each later start of its tasks fail; both are now checked at each start. A restart within the process no longer reads the credentials again,
and a deleted `node-revoked` is written again. Spools and keyed state are in the WAL.

**Cost.** `BenchmarkPathCheck` on tmpfs, three runs on a busy host: 1.5 to 2.5 µs for each commit without the check, and 6.1 to 6.8 µs with it. On ext4 the commit
took 0.7 to 1.6 ms in both forms. Each batch of a subprocess task has one more `stat`.

**Limit.** A task that lacks single files of its artifact uses one attempt before it gets them again. It may have deleted them itself,
and would then be retried without end.

**Tests.** `paths_test.go` in `wal`, `directory_test.go` in `daemon`, `deleted_files_test.go` in `subprocess`, `TestArtifactIsUnpackedAgainAfterADeletion`.

## A second deletion

**Found by** a model, by reading. `TestDeletionBetweenARestorationAndTheNextOpenLosesNothing` reproduced it: the node exited, and no copy of its files remained.

**Cause.** The restoration closed each copy, and the restart opened it again by its path. So did the restarts after damage and after a lack of space.

**Fix.** The daemon no longer closes a store between two incarnations. The next one takes over its descriptors, whether or not their paths exist, and a restoration
keeps the copies open. A deletion during a restoration repeats that.

**Rejected.** Keeping the old descriptors beside the new ones until the open has succeeded. The WAL may use half of the descriptor limit, so that could exhaust it.
