# WRONG-27: the dashboard altered commands, and misreported stops and a rescaled source

**Found by** an independent model tester of the dashboard.

**Symptom.** A remedy lost the backtick and the repeated spaces of a consumer's name, and began with `Furrow`. A rescaled source
had 0/s out. SIGTERM gave "degraded" and "failed". An empty filter result said that no pipeline exists. The advised `task logs`
was empty after a move, and `consumer delete` reported success for any name.

**Cause.** The page split remedies at every backtick, collapsed white space and capitalized the first letter. Forwarded messages
are control outputs, which were not counted. A stopping node had the same record as a slow one. Logs stay on the node that wrote
them.

**Fix.** The page skips quoted arguments, and keeps case and spaces. A forwarded published message counts as an output. From
protocol 3 a node's record says that it stops. The remedy names `--node` unless the present owner has made a dead letter. The fix
of LOSS-13 covers `consumer delete`.

**Rejected and failed attempts.** Reporting the input count as the output count would have made a counter fall.

**Cost.** One field in the node's record. A node that has no role to hand over still appears as failed.

**Test.** `TestDashboardShowsCommandsUnchanged`, `TestDashboardSaysThatAFilterMatchesNothing`, `TestCleanStopIsNoFailure`,
`TestRescaledSourceHasAnOutputRate`, `TestRemedyOfEarlierDeadLettersPointsToTheFormerOwner`.
