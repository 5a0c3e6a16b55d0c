# A promoted standby could skip a record of the log

- **Found by:** an independent model tester of histories, from reading. It was shown only in a unit test.
- **Cause:** a hot standby's history refuses a step with a snapshot, and an import, but counted that record as read. A promotion
  during the following reload would continue after it.
- **Fix:** the history ends before a refused record.
- **Cost:** none.
- **Test:** `TestContinuousHistoryDoesNotSkipARefusedRecord`.
