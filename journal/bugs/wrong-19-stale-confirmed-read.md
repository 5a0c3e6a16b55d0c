# WRONG-19: a confirmed read returned a replaced definition

**Found by** an independent model tester of the control plane, on a node that had missed an update during a short fade.

**Cause.** The API took the record before its linearizable read, and returned that one.

**Fix.** It takes the record again after the read.

**Test.** `TestConfirmedReadHasAnAcknowledgedUpdate`.
