# Assumptions that ordinary machines break

**Found by** a trial of other systems' public bug reports, and by a design review that read the code against the documents of Linux.

## A full copy-on-write file system

The pool assumed that an allocated file cannot run out of space. On a full btrfs, each commit ended the process, and no result could be read: 24 exits in one run.

New files on btrfs get `FS_NOCOW_FL`. That does not cover existing files, snapshots or ZFS, so an overwrite that fails with ENOSPC removes a spare file and is repeated;
without spares it waits. Repeating after a failed fsync is safe here, because a batch has whole pages of its own and writes all of them again. On ZFS and bcachefs, spares
hold random bytes, because zeros compress to nothing. The reproducer passes on btrfs, also with `compress-force` and with the files of `bbb3013`, and on XFS.
ZFS and bcachefs were not run; a file system in memory models them in `shortage_test.go`.

## A low descriptor limit

All segment files stay open, and a disk limit of 1,000 MiB has 1,000 of them. At a limit of 256, a backlog ended all replicas, which then could not start.
The WAL now gets half of the limit, and doubles its segment size until that suffices; if 64 MiB do not, it refuses to start. EMFILE while it creates a file is no longer fatal.
Closing idle files was rejected: a read would then need a descriptor that tasks may have taken, and the open descriptors are what [restores deleted files](deleted-wal-files.md).
The connections without a token are limited to an eighth of the descriptors. A directory that already has more files than the limit gets an error that names it.

## Addresses

Link-local IPv4 addresses were ignored, so such a node looked like one without a lease and advertised `0.0.0.0`. They now count when there is no other, and yield to a lease unless
they have the route to a join address. That route may also be IPv6. A node with only link-local IPv6 refuses such a join address, because a zone is local to its machine.

## Caches of clients

One invalid line of `client.yaml.addresses` failed each command; such lines are now skipped. An append to `client.yaml.revoked` joined an incomplete last line, and so lost
that revocation, and invalid UTF-8 in it stopped the Python client.

## Cgroups, segmentation offload and `/proc`

- A node advertised its host's cores and memory. It now takes the lowest limit of its cgroup's ancestors, in versions 1 and 2. `runtime.GOMAXPROCS` knows the CPU quota, but rounds it up to at least 2, and the environment overrides it.
- After EIO, the node's socket requests no segmentation for 1,000 writes. Disabling it for good would outlast a change of the route. EMSGSIZE, which Linux 6.14 returns for an oversized segment, now splits the batch as EINVAL does, so that its shorter last packet leaves.
- Without `CONFIG_PROC_CHILDREN`, a guard found no descendants. It then reads the parent of every process. That is not the only method because memory sampling calls it too.

These three were tested with fake files and a fake device, and not on such kernels.
