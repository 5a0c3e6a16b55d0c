# OTHER-35: the manual promised a forced recovery from old copies

**Found by** an independent model tester of the operator's tools, who copied the nodes one by one, and restored all of them.

**Symptom.** Tasks whose replicas were all copied early stayed `data_unavailable`. The troubleshooting page said that a forced recovery resumes each task with a replica.

**Cause.** The marks in the later copies prove that the earlier ones lack acknowledged entries. P6 requires the task to stop, as `docs/guarantees.md` says, so the troubleshooting page was wrong.

**Fix.** That page names the exception, and the deployment page says how to take a consistent backup. The behavior is unchanged.
Letting every forced recovery accept such replicas was rejected: one that is run for another task would then silently discard acknowledged messages of these.
