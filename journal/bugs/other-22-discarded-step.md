# OTHER-22: a stateful step without disk space restarts its task

**Found by** the model developer of [disk admission](../decisions/disk-admission.md), as its cost. It is open.

**Cause.** The instance is ahead of the log, so it cannot take the checkpoint that would free the step's space. Waiting would never end.

A task of any kind is also restarted to [split a batch](hang-77-batch-exceeds-disk.md).

**Rejected, without an implementation.** A checkpoint before each step that might not fit would be one before every step, because the size of outputs is unknown.
A second instance could replay the log and take the checkpoint. It needs twice the memory, and runs the same replay as the restart; it would save only the second run of one uncommitted step.

## Independent review

An independent model reviewer did not accept this as inherent. The second instance above is a fix, with a cost in memory. Writing the step's outputs
only after that instance's checkpoint has freed the log would spare the second run.
