# OTHER-3: load shedding moved tasks to nodes where their code does not start

**Found by** an independent model tester of the control plane. Four busy tasks whose code starts on one node were moved away every
few seconds, failed, and returned.

**Cause.** Only optional moves ended at a failed launch, and shedding had no penalties.

**Fix.** Every move ends when the code fails to start on the target; `task move` then gives `CONFLICT`. The task is not shed for
10 minutes. Shedding waits only 3 s for its target, so a slower failure still moves the task once. When it leaves that intact
target, it is not shed for an hour.

**Tests.** `TestSheddingKeepsTasksWhoseCodeStartsNowhereElse`, `TestSheddingDoesNotRepeatAMoveThatItsTargetHasUndone`.
