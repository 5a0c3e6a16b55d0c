# OTHER-33: an update during a failover was refused with a final code

**Found by** a model, as a lead of an earlier fault run.

**Symptom.** `pipeline update` failed with `INVALID_SPEC` and the advice to retry. No client retries that code, although the same update succeeded a second later.

**Cause.** Four checks need a report of each affected task's owner: of its kind of state, its consumers, its log and its started code. They gave a missing report the code of an invalid change.

**Fix.** They answer `UNAVAILABLE` if the task has an owner that has not reported it or is still recovering. A task that is unplaced, failed or without data keeps the final code.

**Cost.** If the recovery does not end, the command fails only at its timeout.

**Test.** `TestUpdateIsRetryableWhileAnOwnerDoesNotAnswer` in `internal/server/api`.
