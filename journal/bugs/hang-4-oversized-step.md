# A step with millions of outputs or routes exhausted each owner's memory

- **Found by:** an independent model tester of access control and extreme input.
- **Symptom:** 6 million outputs of one byte, or 100,000 for 64 reading stages, took one owner after another above 512 MiB.
- **Cause:** the node decoded all effects before it counted them, and no limit counted the routes of an output.
- **Fix:** the decoder checks the length of each list first, and an in-process context stops storing effects beyond the limits. A
  step may have 1,000,000 deliveries. A batch is bounded by both counts too. Other frames of a task have size limits, and only the
  start of an error text is read.
- **Cost:** a new limit. With more than ten reading stages, a step can have fewer than 100,000 outputs for all of them.
- **Test:** `TestOversizedFramesAreRefusedBeforeDecoding`, `TestLongErrorTextIsTruncated`,
  `TestEmptyOutputsAndTheirReadersCountTowardTheLimits`.

**Gap.** An independent model tester of connectors wrote 99,000 entries under a key of 4 KiB, which took over 1.5 GiB. The log repeats the
key in each write and timer, so the limit of 128 MiB now counts it too (`TestKeyOfEachKeyedTimerCountsTowardTheStepSize`).

**Large outputs.** Each subscription that read the log decoded its own copy of a large output, also of one for another partition. An independent model tester of the core measured 605 MiB
for a backlog of images of 12 MiB and 64 partitions, 1.4 GiB for 128, and 200 MiB for one. A feed now [skips large payloads](../decisions/large-messages.md#design), and its session reads one fragment at a time
(`TestReadersOfALargeOutputNeitherReadNorHoldItsPayload`).
