# The testbed reported a running task as stopped

**Symptom.** The generated scenario of seed 5 failed Liveness with `not running at the end: ... owner "drone-6", epoch 600, last state "running"`.

**Cause.** Three nodes took the task over in turn before any assignment was recorded, and all logged epoch 600. The testbed changes a task's owner only
with a higher epoch, so it kept the first, which never returned. It took the status from the third, which ran the task, but asked whether the *first* was alive.

**Fix.** A task runs if the node that made its latest report is alive. `TestTaskRunsOnALaterOwnerOfTheSameEpoch` covers that.

**Open.** Failover samples and selectors still attribute the task to the first owner of an epoch, so the loss of a later one opens no sample. This needs the loss of a
replacement before its assignment commits.
