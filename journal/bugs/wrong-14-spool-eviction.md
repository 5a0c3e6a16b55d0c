# WRONG-14: a spool stored a late first batch again after an eviction

**Found by** a model tester, by reading. A model developer reproduced it in the simulator.

**Symptom.** Once 1,024 other producers had finished on a node, a late copy of a finished producer's first request was spooled again.

**Cause.** The spool had forgotten the producer's count, but still accepted its run id.

**Fix.** An eviction ends the run, so its messages get `CONFLICT`. A full table of run ids is no longer cleared, but kept for 65,536 further producers.

**Cost.** Up to twice the memory for run ids, about 5 MB.

**Other forms.** The table also remembers evicted producers without a run id, and refuses their name to a request without one. A late read of the position
no longer revives an ended run. Once the table has forgotten any run, a first batch is accepted only after a read of the position. Only a read and a batch
that are both delayed beyond 65,536 producers still equal a new producer's.

**Tests.** `TestSpoolRefusesALateFirstBatchOfAnEvictedProducer`, `TestSpoolRefusesALateFirstBatchInEveryForm`.
