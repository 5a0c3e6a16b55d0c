# HANG-67: the Go client restarted pages of state on a slow link

**Found by** an independent model tester of the operator's tools.

**Symptom.** At 500 kbit/s and a round trip of 400 ms, an export of 782 KiB failed after a minute.

**Cause.** The page saturated the node's link, its answers to probes were late, and the client moved to another node after 1.4 s.

**Fix.** Calls with state pages or artifacts tolerate 10 s of silence.

**Failed attempt.** Doubling the timeout at each retry. The reproducer still failed.

**Cost.** Such a call leaves a failed node only after 10 s.

**Test.** `TestExportOutlastsTheSilenceOfASaturatedNode`.
