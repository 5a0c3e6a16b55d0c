# A new voter marked a measured outage as partial

**Found by** `TestFailoverEntryNamesItsTasksAndTheWholeOutage`, after other changes had shifted its run.

**Cause.** A new voter is not connected for up to half a second, until its first polls. The timeline took one such sample for a loss of the quorum.

**Fix.** It samples every second instead of every two, and needs two consecutive failures. The test is unchanged.
