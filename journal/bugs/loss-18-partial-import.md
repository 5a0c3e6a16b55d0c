# A refused or interrupted import erased other partitions

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** one partition refused the import, and three lost their state and stayed `failed`. After a failover during an
  import, `resume` started the complete partition, and every repetition was refused.
- **Cause:** each task decided the start and the end of an import alone.
- **Fix:** the API checks all partitions before the first page, also for older clients. The pipeline's record holds each task's
  last import, and no task of a stage starts while one is incomplete. Such a stage cannot be removed or rescaled, and its health
  names the right remedy. A delayed first page of a finished import is ignored.
- **Cost:** an import needs the quorum, and two commands per partition. The record needs protocol version 3.
- **Test:** `TestRefusedImportChangesNoPartition`, `TestNoPartitionStartsWhileTheImportOfAnotherIsIncomplete`.
