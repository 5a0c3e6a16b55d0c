# A state above 1 MiB changed silently in a failover

- **Found by:** an independent model tester of documented limits.
- **Symptom:** a task that counted by local date failed over to another time zone. A day's count fell from 12 to 3, and the task
  kept running.
- **Cause:** no checksum was logged above 1 MiB, and replays that agreed with each other were accepted although they contradicted
  the log.
- **Fix:** checksums are logged at any size, within 2% of the time, and always after the first outputs that follow a start or a
  snapshot. If steps after the last checksum have other effects that are equal in all replays, the task stops, unless an earlier
  checksum has shown that its effects differ for an equal state. Python state with many references to one object has a checksum
  too.
- **Rejected:** stopping whenever all replays differ from the log in the same way, which stops every task that emits its host
  name; and a checksum for every batch, which makes large states unusable.
- **Limit:** after the last checksum, a task whose payloads are nondeterministic as well can still diverge undetected. One whose
  first node-dependent payload since a checkpoint lies there stops, although its state may be right.
- **Cost:** a large state is read again after each checkpoint and before the first output of a new owner. Checksums are in a new
  field, because the SDKs now cover more values; old nodes see none.
- **Regression:** at first, a mismatch with an old checksum led to the new rule. A tester of the fix showed that an upgrade then
  stopped a correct task. The SDKs now compute the old checksum for old steps
  (`TestReplayRepeatsThePartialChecksumOfAnEarlierRelease`, `TestPartialChecksumOfPythonIgnoresPickleMethods`).
- **Test:** `TestLargeStateThatDependsOnItsNodeStopsTheTask`, `TestOtherEffectsAfterTheLastChecksumNeedEvidenceOfNondeterminism`,
  `TestChecksumOfProtocolVersion2IsCompared`.

**Narrowed.** Under load, the 2% left most batches of any state without a checksum. Up to 1 MiB, each batch of messages with effects now
has one (`TestEveryBatchOfMessagesWithOutputsHasAChecksumUnlessTheStateIsLarge`).

- **Cost:** one checksum per batch on the owner and on a hot standby: in Python 2.3 ms for 10,000 strings, and 16 ms at 1 MiB. It is 60 ms for 10,000 dataclasses.
- **Regression:** a tester of the fix found a handler of 6 ms eight times slower, because each of its messages was a batch. A batch now runs
  eight times as long as its checksum, up to 1 s (`TestMessagesOfABacklogShareASlowChecksum`).
- **Remains:** larger states, bursts of timers, and a batch of which a failover keeps only the first steps. There, a correct task
  with a timestamp and a diverged one leave equal logs and equal replays, so no rule can stop only the second. Only a checksum before
  every output could: 1.5 s per step for a million strings.
