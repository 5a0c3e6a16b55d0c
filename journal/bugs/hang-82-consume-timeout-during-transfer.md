# HANG-82: `consume` timed out while its link was full

**Found by** an independent model tester of the clients, at 500 kbit/s and a round trip of 400 ms.

**Symptom.** With 2,000 results of 4 kB in 64 partitions, each run received 2.4 MiB, printed nothing, and failed with "no progress".

**Cause.** The streams share the link equally, so their first responses all complete after a minute. Only a whole result counted as progress.
The confirmation of the last acknowledgement waits behind the same data.

**Fix.** The timeout counts from `Consumer.LastTransferTime`, the latest arrival of a part of a response above 2 KiB. Keepalives are smaller.

**Rejected.** Responses that start small and grow: they grow in step, so the gaps return. A small fixed size would not help large results.

**Cost.** A download that always breaks off after some progress no longer ends the command.

**What remains.** The same in `publish` is [HANG-86](hang-86-publish-first-upload-timeout.md).
With `--count`, a new consumer can print its results and still fail: the wait for the cursors of all partitions has the fixed timeout, and the read-ahead fills the link.

**Test.** `TestLastTransferTimeCountsPartsOfResultsButNoKeepalives`, `TestTimeoutOfConsumeCountsFromTheLastTransfer`. On real processes and an overloaded host,
one run read 1,200 such results in about 4 minutes, with reconnections.
