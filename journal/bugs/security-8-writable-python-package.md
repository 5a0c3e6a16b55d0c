# A task could write the Python package of its node's other tasks

- **Found by:** an independent model tester of access control.
- **Symptom:** `furrow/__init__.py` was writable for a task.
- **Cause:** the node installs one copy for all tasks, which run as its user.
- **Fix:** the sandbox makes that directory read-only, with a bind mount or a Landlock rule. Its parent cannot be renamed.
- **Rejected:** a copy per task, which the other tasks could write as well.
- **Cost:** Python caches no bytecode there, so each start compiles the package, for 22 ms of CPU.
- **Limit:** tasks still share all other files of their user, including artifacts.
- **Test:** `TestReadOnlyDirectoryCannotBeChanged`, also run as `nobody` on a `nosuid` file system, and `TestTaskCannotWriteThePythonPackageOfOtherTasks`.
- **Regression:** a tester of the fix got `EXDEV` for a rename in the working directory, which had stayed on the covered mount. The launcher
  now enters it again.
