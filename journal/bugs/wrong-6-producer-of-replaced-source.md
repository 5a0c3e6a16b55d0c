# WRONG-6: a producer of a removed source published into its replacement

**Found by** independent model testers of live changes and of the clients.

**Symptom.** An open producer stored messages in the source that replaced its own, or in the wrong partitions of one with the same
name. Others were told that the pipeline was deleted.

**Cause.** Each request resolved the stage's name again, in Python even an empty one. Both clients rewrote every `NOT_FOUND` as a
deletion of the pipeline.

**Fix.** Requests carry the source's group index, which is never reused. A stream also refuses a key of another partition, for
older clients. After `NOT_FOUND`, a client reports a deleted pipeline only if it has confirmed that.

**Cost.** A node hashes the key of each streamed message.

**Test.** "producer ends with its source stage" in `TestClients`.
