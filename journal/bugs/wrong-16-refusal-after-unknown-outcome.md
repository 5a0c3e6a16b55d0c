# WRONG-16: a refused update took effect

**Found by** an independent model tester of the control plane. A node faded during a start check. The client's retry on another
node said "the pipeline is unchanged", and the first attempt then committed.

**Cause.** After an unanswered attempt, the Go client kept `OUTCOME_UNKNOWN` for only three codes of the retry.

**Fix.** It keeps it for every failure except `ALREADY_EXISTS`, which only consensus gives, and appends the retry's error. This
covers all of its mutations; the Python client has none. The manual states the same rule for other callers.

**Rejected.** Recording each refusal under its request id. The same id could then never succeed after the cause has ended.

**Test.** `TestSubmissionOutcome/failed_check_after_a_lost_attempt`.
