# OTHER-33: an update during a failover was refused with a final code

**Found by** a model, as a lead of an earlier fault run.

**Symptom.** `pipeline update` failed with `INVALID_SPEC` and the advice to retry. No client retries that code, although the same update succeeded a second later.

**Cause.** Four checks need a report of each affected task's owner: of its kind of state, its consumers, its log and its started code. They gave a missing report the code of an invalid change.

**Fix.** They answer `UNAVAILABLE` if the task has an owner that has not reported it or has yet to recover it. A task that is unplaced or failed keeps the final code.

**Variant.** At first, so did one without data. An independent model tester with a record of client requests showed that a task is `data_unavailable`
for up to 20 s after a restart of the fleet (`TestUpdateIsRetryableWhileALogIsUnavailable`).

**Cost.** If the recovery does not end, the command fails only at its timeout.

**Test.** `TestUpdateIsRetryableWhileAnOwnerDoesNotAnswer` in `internal/server/api`.
