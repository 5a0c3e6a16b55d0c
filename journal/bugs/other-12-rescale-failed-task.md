# A failed keyed task could not be rescaled after a failover

- **Found by:** an independent model tester of live changes.
- **Symptom:** the refusal called the task stateful.
- **Cause:** an owner knew the kind of code only after starting it, and the new owner of a failed task stops before that.
- **Fix:** the record of a failed attempt names the kind.
- **Cost:** two fields in that record.
- **Test:** `TestFailedTaskReportsItsKindOfCodeAfterAFailover`.
