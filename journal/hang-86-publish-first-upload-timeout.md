# HANG-86 (open): `publish` times out during its first upload on a slow link

- **Found by** an independent model tester of the clients, on real processes.
- **Symptom.** At 500 kbit/s, 8 messages of 150 KiB to 8 partitions got no acknowledgement within the default `--timeout` of 20 s,
  and the command failed. Nothing that was acknowledged is lost.
- **Cause.** `publisher.waitWhileProgressing` counts only acknowledgements as progress, and gives up if the first takes longer than
  `--timeout`. The partitions upload at once and share the link, so their first messages all complete late. One large message has the same effect.
- **Left to try.** Give `Producer` the time at which a node last accepted a part of an upload, like `Consumer.LastTransferTime`, and
  count it as progress. Probes and repeated uploads must not count, or a stalled pipeline would never time out.
- **Test.** `TestPublishWaitsWhileItsFirstUploadProgresses` is an expected failure. The same command succeeds there with a longer timeout.
