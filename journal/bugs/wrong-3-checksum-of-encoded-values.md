# The Go checksum ignored time.Time

- **Found by:** an independent model tester of task code.
- **Symptom:** a task that stored `time.Now()` continued after a failover with another time than its committed results had.
- **Cause:** the checksum skipped unexported fields, so all values of `time.Time`, `big.Int` or `netip.Addr` were equal, and
  confirmed the replay.
- **Fix:** a time counts by its instant, and a big number by its encoding. Any other type with an encoder is encoded and decoded,
  and all fields of that copy count. Cycles are detected exactly, so a long linked list has a checksum too.
- **Rejected:** hashing the encoding, which may depend on map order or on the type ids of a process; and hashing the live fields,
  which may be caches. Both would stop correct tasks.
- **Limit:** only the exported fields count of a type whose decoded copies are cyclic or differ from each other.
- **Cost:** checksums differ from those of earlier releases, so the log has them in a new field; see
  `wrong-4-large-state-divergence.md`.
- **Test:** `TestChecksumCoversWhatAnEncoderSaves`.
