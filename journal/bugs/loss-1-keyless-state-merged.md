# A rescale or import merged the state of the empty key, and equally named timers

- **Found by:** three independent model testers, of live changes, of histories and of the operator's tools.
- **Symptom:** the count of messages without a key restarted after a rescale; one of four timers `flush` expired; an import left
  one of four tickers.
- **Cause:** a start step uses the key `""` in every partition. State moved by key, so all those copies went to one task, and the
  last one won.
- **Fix:** package `repartition` maps these states one to one, for the rescale and the import. A surplus one gets a reserved key.
  Timers without a key are logged as numbered duplicates. A task refuses an import of an older client that would merge entries. A
  moved timer also keeps the time that was not logged yet.
- **Rejected:** dropping the surplus states loses committed writes. Refusing the rescale would affect every stage that reads its
  value in a start step. A separate scope for start steps would break tasks whose keyless messages use that state.
- **Cost:** periodic timers of surplus partitions continue after a reduction, under the reserved key. Duplicates need protocol
  version 3, and an owner of version 2 still merges.
- **Test:** `TestRescaleKeepsTheKeylessStateOfEachPartition`, `TestRescaleKeepsEquallyNamedTimersUntilTheyAreCanceled`,
  `TestStateOfStartStepsSurvivesImportAndRescale`.
