# An ended task reported a backlog after a failover

- **Found by:** an independent model tester of live changes.
- **Symptom:** health called a pipeline `stalled` until the results of a removed stateful stage were read.
- **Cause:** a takeover sets the inbox to the last checkpoint, and an ended task replays nothing, so processed inputs counted as unread.
- **Fix:** an ended task reports no backlog.
- **Cost:** none.
- **Test:** `TestEndedTaskReportsNoBacklogAfterAFailover`.
