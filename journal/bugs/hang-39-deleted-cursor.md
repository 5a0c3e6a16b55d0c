# HANG-39: a Go consumer whose cursor was deleted retried without end

**Found by** an independent model tester of the clients.

**Symptom.** `consume --follow` returned after its cursor had been deleted, and printed only `retrying: DATA_UNAVAILABLE`.

**Cause.** A request for released results got a retryable code, although they never return.

**Fix.** It gets `CONFLICT`, with the likely causes.

**Cost.** None.

**Test.** `TestCursorsAreDurableAndIndependent`, which had asserted the retryable code.
