# SECURITY-4: requests were decoded without a memory bound

**Found by** an independent model tester of access control and extreme input.

**Symptom.** Seven million empty messages took 869 MiB before their refusal, and 24 concurrent messages of 16 MiB over 1,400 MiB.

**Cause.** Only the bytes of one request were bounded. All other limits applied after decoding.

**Fix.** A unary request above 16 KiB reserves its size in one of two pools of 48 MiB, or gets `BACKPRESSURE` after 2 s. The codec
counts fields before it decodes.

**Rejected and failed attempts.** One pool would let two slow uploads stop all ordinary batches. Reserving bytes as they arrive
could refuse every one of several concurrent requests halfway.

**Cost.** A node handles two or three of the largest requests at a time. Streams have the field limit, but no shared pool.

**Test.** `TestConcurrentLargeRequestsAreBoundedAndDelayNoBatch`, `TestBinaryRequestWithTooManyFieldsIsNotDecoded`,
`TestRefusedJSONRequestsHaveAnErrorCode`.

**Regression.** An independent model tester of this fix found that two uploads of a client that had left range kept the pool, so
that the node refused to spool. An upload without a byte for 10 s now returns its reservation, and spooling has a third pool
(`TestStalledUploadsReturnTheirReservations`).
