# HANG-90 (open): a reader of many partitions buffers one large message of each

- **Found by** an independent model tester of the core, on real processes. `005bf5f` has it too.
- **Symptom.** A slow task read 200 images of 6 MiB from 128 partitions. Its node exceeded 512 MiB, and so did the next owner's. With one partition, the peak was 176 MiB. Nothing is lost.
- **Cause.** An inbox divides 2 MiB of credit among its edges, but each edge may exceed its share by one message, and nothing bounds their sum.
- **Rejected, without an implementation.** A few slots per inbox for messages beyond the window. A slot would stay taken while its sender is unreachable, or its edge is unreadable during a rescale, and so stall
  the other senders. A replay needs one particular edge next. Both require revoking slots and discarding transfers in progress. A reference is also read in full on one byte of credit, so it would have to be resolved later.
  That changes the flow control of every edge, with new ways to deadlock.
- **Test.** `TestStoppedReaderOfManyPartitionsBuffersFewLargeMessages` is an expected failure.
