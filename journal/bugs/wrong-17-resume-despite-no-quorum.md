# WRONG-17: a resume took effect despite `NO_QUORUM`

**Found by** an independent model tester of the control plane, who ended the quorum just after a resume's first command.

**Cause.** The resume and the restart of failed tasks were two requests, and the call returned the refusal of the second.

**Fix.** They are one request. If a concurrent update precedes the restart, that update has restarted the tasks. A refused
`task move` may still leave another standby, which the scheduler may choose at any time anyway.

**Test.** `TestResumeAndRestartAreOneRequest`.
