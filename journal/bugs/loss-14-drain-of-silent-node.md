# LOSS-14: `node drain` released a silent node whose spool had messages

**Found by** independent model testers of the spool and of the operator's tools.

**Symptom.** After 2 s of silence the command said "can be switched off", with 11,000 messages only on that node.

**Cause.** The status has spools only of the nodes that answered, and the command took their absence for empty spools.

**Fix.** The drain waits while the same status lists the node as silent.

**Cost.** None.

**Test.** `TestDrainWaitsForANodeThatDidNotReportItsSpools`.
