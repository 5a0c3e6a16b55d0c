# After a second import, a failover used the directory of the first

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** `data_unavailable: the keyed state in log entry 26 is missing`.
- **Cause:** a standby's directory was not cleared when the task had no entries any more.
- **Fix:** the standby and the takeover clear it whenever the start index of keyed state is 0.
- **Cost:** none.
- **Test:** `TestFailoverAfterAnEmptyImportFindsNoEntryOfTheEarlierOne`.
