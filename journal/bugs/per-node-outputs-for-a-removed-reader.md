# A task that awaited its update emitted to a removed per-node stage

- **Found by:** an independent model tester of per-node stages.
- **Symptom:** an update removed a per-node stage and gave its input new artifacts or secrets. Until those had arrived, each commit of the input made another held spool,
  which only adding the stage again could release.
- **Cause:** each task adopts a revision at its own time, and a removed stage ends at once.
- **Fix:** a task whose adopted revision has a removed per-node reader waits for the next one.
- **Not fixed:** the backlog of the removed stage is held even in range: 21 of 21,891 messages in a run under load. To finish it in order, its input would have to wait for it, and
  its collector could not end while a node is absent.
- **Test:** `TestPerNodeTaskThatAwaitsAnUpdateEmitsNothingToARemovedStage`.
