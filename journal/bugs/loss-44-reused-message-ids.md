# LOSS-44: messages that replaced lost ones after a forced recovery had their ids

**Found by** a model tester, by reading. A model developer reproduced it on real processes.

**Symptom.** Five new results had the ids of five discarded ones, so a consumer that deduplicates would drop them. `Message.ID` between stages repeated too.

**Cause.** An id consisted of the task, the edge and the sequence number, and a recovered log continues after its last surviving message.

**Fix.** The id of a message that was created after a forced recovery ends with `-r` and the cluster generation of its epoch. A recovery now draws
a generation of at least 2^18, and only those appear in ids. No such generation admits a node of an earlier release.

**Rejected.** Including every generation: in a cluster that an earlier release has recovered, the upgrade would change the ids of stored messages, and replays would diverge.

**Cost.** 8 bytes in each such id. If a lost step runs again with the same input, its outputs now have new ids, so a consumer may see a duplicate. It cannot be
known that they equal the lost ones.

**Tests.** `TestMessagesThatReplaceLostOnesHaveOtherIDs`, `TestMessageIDHasOnlyTaggedGenerations`, `TestCursorMayNameAResultOfARecoveredGeneration`.
