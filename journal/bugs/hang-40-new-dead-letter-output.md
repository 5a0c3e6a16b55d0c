# HANG-40: a running consumer never read a new dead-letter output

**Found by** independent model testers of live changes and of request histories.

**Symptom.** `consume --dead-letters --follow` printed nothing of a stage on which an update had set `on_failure: dead_letter`.

**Cause.** A stream announced task groups only if the pipeline's graph had ever changed.

**Fix.** It announces them after any update.

**Cost.** One more response on each stream after an update.

**Test.** "consumer reads a new dead-letter output" in `TestClients`.
