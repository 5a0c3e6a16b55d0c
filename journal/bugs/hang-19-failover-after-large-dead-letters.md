# HANG-19: a failover after large dead letters left a task `data_unavailable`

**Found by** an independent model tester that checked client histories under random faults.

**Symptom.** After six dead letters of 600 kB and one valid message, the hot standby took over and reported trimmed inputs, with all nodes intact.

**Cause.** A hot standby takes no input of a dead letter, so those used up its credit, and the upstream task trimmed the rest. A
standby then restarts its replay from the last checkpoint. A promoted one did so only if the awaited step preceded that checkpoint.

**Fix.** Every replay that began on a standby restarts from the last checkpoint when its input is gone.

**Cost.** That takeover restores a checkpoint, like a cold one.

**Test.** `TestHotStandbyTakesOverAfterLargeDeadLettersWereTrimmed` in `runner`. Its first version passed without the fix, because the standby yielded its link.
