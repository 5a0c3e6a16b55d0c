# Damaged outputs of a per-node task counted as uploaded

- **Found by:** an independent model tester of per-node stages.
- **Symptom:** once the report of a damaged batch was discarded, the producer's acknowledged count included the lost messages, and a directory source with
  `delete: true` would delete their files, which were the only copies. A local consumer skipped a damaged batch without any error, and nothing reported one that only it retained.
- **Cause:** a barrier waits for the trim of a batch, and a damaged batch is trimmed too.
- **Fix:** damage marks all producers of the pipeline with pending messages as lost, and raises a stored count. A directory source stores that count with each file, and
  deletes only files with the present one. A local consumer gets `CONFLICT`.
- **Rejected:** taking the files again. No output names its input, so all intact outputs would be repeated, and the operator could only release duplicates or discard everything.
- **Tests:** `TestProducerLearnsThatTheOutputsOfItsMessagesWereDamaged`, `TestDirectorySourceKeepsFilesWhoseOutputsMayBeDamaged`, `TestLocalConsumerLearnsOfADamagedOutputThatItHasRetained`.
