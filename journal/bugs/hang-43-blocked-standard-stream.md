# HANG-43: commands ignored SIGTERM and `--timeout` while a standard stream blocked

**Found by** an independent model tester of field conditions.

**Symptom.** `consume` into a stalled pipe, and `pipeline submit -` from a silent one, still ran 25 s after SIGTERM.

**Cause.** A signal only cancels a context, which blocking reads and writes do not observe. `state import`, `inspect` and
`export`, and `publish --file`, had the same mistake.

**Fix.** That I/O runs on a goroutine. `consume` still commits its cursor.

**Rejected and failed attempts.** At first `state inspect -` then called the input "not a state file", because the reader of the
first line dropped its error.

**Cost.** A goroutine for each read and write of those streams.

**Test.** `TestBlockedStandardInputDoesNotOutlastTheContext`, `TestStandardStreamsAndFiles/SignalEndsABlockedWrite`.
