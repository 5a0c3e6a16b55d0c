# WRONG-35: a failed `publish --spool` finished the producer that it advised

**Found by** an independent model tester of the clients.

**Symptom.** An unnamed command stopped at an invalid line, and printed a `--producer` for the repetition. After 1,024 other runs, that repetition stored the first lines again.

**Cause.** The command closed its producer after the input error, which let the node evict the name. A `Close` whose response was lost did the same.

**Fix.** The command only flushes after an error. `Close` finishes the name in a request of its own, whose failure it ignores.

**Cost.** One more local request for each unnamed run.

**Test.** `TestFailedSpoolingCommandKeepsItsProducer`, `TestSpoolCloseDoesNotFailOnceTheNameMayBeForgotten`.
