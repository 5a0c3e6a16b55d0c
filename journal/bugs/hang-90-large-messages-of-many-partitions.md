# HANG-90: a reader of many partitions buffered one large message of each

- **Found by** an independent model tester of the core, on real processes. `005bf5f` has it too.
- **Symptom.** A slow task read 200 images of 6 MiB from 128 partitions. Its node exceeded 512 MiB, and so did the next owner's. With one partition, the peak was 176 MiB. Nothing was lost.
- **Cause.** An inbox divides 2 MiB of credit among its edges, but each edge could exceed its share by one message, and nothing bounded their sum. A reference was read in full on one byte of credit.
- **Fix.** An inbox [admits](../decisions/large-messages.md#design) 8 MiB of such messages, and a reference names one range. Fixed slots had been rejected, because an unreachable sender, an unreadable edge or a replay
  could stall the others; the admission has a rule for each.
- **Test.** `TestStoppedReaderOfManyPartitionsBuffersFewLargeMessages`, `TestStalledLargeMessageYieldsToAnotherPartition`.
