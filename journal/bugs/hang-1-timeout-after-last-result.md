# A timeout after a batch's last result crashed the node

- **Found by:** an independent model tester of task code.
- **Symptom:** pausing the owner of a task with `timeout: 250ms` ended in `index out of range` in the runner.
- **Cause:** the watchdog could expire between the last result and the return of the batch. The runner and the replayer then
  looked for the failed step after the last one.
- **Fix:** a batch with all its results has no error, and its instance is not interrupted. A pause of the node also used an
  attempt of a healthy message; the watchdog now counts a pause as an eighth of the timeout at most.
- **Cost:** on an overloaded node, a timeout can expire later.
- **Test:** `TestTimeoutAfterTheLastResultFailsNoStep`, `TestPauseOfTheProcessCountsAsOneInterval`.
