# A running task could read its node's reinstalled private key

- **Found by:** an independent model tester of access control.
- **Symptom:** after the `install` command of the deployment guide was repeated, a plain `open()` in a task returned the key.
- **Cause:** Linux detaches a mount over a file when another namespace unlinks that file.
- **Fix:** if the node's user cannot write to the file's directory, as in the package, the task sees a fixed copy of that
  directory's entries. In any case the node ends task processes once the file is replaced. It checks before each batch and every
  second, and uses no attempt.
- **Rejected:** hiding the directory always. Tasks could then create no file beside credentials in a home or data directory.
- **Limit:** in such a writable directory, a step that is running during the replacement can read the new file for up to a second.
- **Cost:** a `stat` per batch, and a restart of task processes after a replacement.
- **Test:** `TestReplacedFileInAReadOnlyDirectoryStaysHidden`, `TestReplacementOfTheHiddenFileEndsTheProcessWithoutAnAttempt`.

**Why the limit remains.** Mounts and Landlock rules attach to existing files, so neither can hide a future name while they allow other new
names in that directory. A writable copy of the directory would silently drop the files that tasks create there, and a read-only one would
stop tasks that work today. The packaged layout passes the test as an unprivileged user too.

## Independent review

An independent model reviewer did not accept this as inherent. It is a choice to let tasks create files beside the credentials, and the default of `--credentials` is in such a directory.

Sketch of a fix: always give a task the fixed, read-only copy of that directory's entries, as for a directory of root. Existing entries, including its working directory,
stay writable. A task that creates a file directly in that directory then gets `EROFS`, which needs an upgrade step. For the data directory, which is the
default, no documented program does so, so that half can come first.

## The data directory

- **Fix:** credentials beside the WAL, which is the default, get the fixed copy of their directory too.
- **Test:** `TestReplacedFileInTheDataDirectoryStaysHidden`. The expected failure now has its WAL in another directory.
  `TestDataDirectoryWithCredentialsIsReadOnlyExceptForTheWorkingDirectory` runs a node with the default path.
- **Failed attempt:** the fixed copy for every directory. `TestAdvice/starting_pipeline` then failed: its task waits for a model file that appears later beside the
  credentials, and never saw it. No error named the cause. The same would happen with `furrow dev`, and in a home directory with `--credentials mast1.pem`, as in the manual.
- **What remains:** credentials in another writable directory. Not tried: refusing to start with such a path, which needs another layout for `furrow dev` and the testbed, and an upgrade step.

## Why the row stays

A model developer looked for another mechanism, and found none. A task has its node's user, so no mode separates them. A mount or a Landlock rule needs an existing file. An overlay cannot both
hide a name and pass writes to the real directory. A watch on the directory only shortens the second. FUSE and a seccomp supervisor would put the node into each `open` of a task.

That leaves two fixes: the fixed copy for every directory, or refusing such a path. Each breaks a setup that follows the manual of `bbb3013`, whose `--credentials mast1.pem` is such a path. So the bug
is not inherent, but its fix needs a release that may break that setup.
