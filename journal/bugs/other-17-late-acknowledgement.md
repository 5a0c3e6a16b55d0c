# OTHER-17: a late acknowledgement failed the consumer's next run

**Found by** an independent model tester of the clients.

**Symptom.** An acknowledgement of an ended run committed late. The next run of that name ended with `CONFLICT`.

**Cause.** It released results that the new run had not received yet, which looked like a deleted cursor.

**Fix.** The Go client reopens the stream. If the consumer's own cursor has passed the gap, the stream continues there, and
reports that cursor. A deleted cursor still gives `CONFLICT`.

**Rejected.** Fencing earlier runs: `Acknowledge` belongs to no run.

**Cost.** Of two processes that share a name, the slower now skips what the other has acknowledged, as it would after a restart.

**Test.** `TestSubscriptionContinuesAfterItsConsumersOwnCursor`.
