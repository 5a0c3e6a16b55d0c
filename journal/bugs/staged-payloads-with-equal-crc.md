# An abandoned upload was stored in place of the next payload

**Found by** an independent model tester, by reading, before any release had the code.

**Symptom.** A producer abandons the upload of a large payload, for example in a crash, and then publishes another with the same sequence number and size.
If both end with their own little-endian CRC-32, as many sensor formats do, the task stored the abandoned payload as the new message. A client that calls
`StagePayload` itself got an acknowledgement. After a partial upload, the new message failed with `INVALID_ARGUMENT` instead.

**Cause.** An upload was identified by its sequence number, size and CRC-32. A CRC is linear: all such payloads have the CRC-32 `0x2144df1c`. The same holds for
equally many records that each end with their CRC.

**Fix.** The checksum is the CRC-32 XOR the Adler-32, in `producerhash.Checksum`. Like the running hash, it detects mistakes, not forgery.

**Rejected without a measurement.** SHA-256 would take seconds of the event loop for 256 MiB on a CPU without its instructions. Python's standard library has no XXH64.

**Test.** `TestAbandonedUploadIsNotTakenForAPayloadWithTheSameCRC`.
