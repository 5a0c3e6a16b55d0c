# A task's read-only directory prevented every start of its node

- **Found by:** two independent model testers, of the disk and of access control.
- **Symptom:** a task copied a directory of mode 0555 into its working directory. Unprivileged nodes then exited at each start
  with `permission denied`.
- **Cause:** `os.RemoveAll` cannot empty such a directory, and its error was fatal. Tests that run as root could not see it.
- **Fix:** a failed removal makes the directories writable and tries again, also for an unused artifact and the Python package.
  What still remains is logged, and neither fails the start nor keeps its reservation.
- **Cost:** none.
- **Test:** `TestReadOnlyDirectoriesOfATaskAreRemoved`, which drops the capabilities of its thread.
