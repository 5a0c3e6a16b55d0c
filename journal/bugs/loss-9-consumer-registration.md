# LOSS-9: a consumer's first run succeeded before it had all its cursors

**Found by** an independent model tester of the clients.

**Symptom.** `consume --count 0` or `--count 1` exited 0. Results that were published afterwards were trimmed before that consumer
read them.

**Cause.** `Consumer.Close` waited only for acknowledgements, and no response of a stream said that the cursor had committed.
`Fetch` also answered without a partition that was unavailable.

**Fix.** A stream reports `is_registered`, and `Close` waits for that from every partition. From an older node, a result or the
end of the results counts as the report. `Fetch` fails with `UNAVAILABLE` while a partition has not confirmed the cursor, unless
the consumer has acknowledged a result before.

**Rejected.** Waiting in `NewConsumer` or `Commit`: one unavailable partition would then stop the reading of all others.

**Cost.** While a partition is unavailable, `Close` and `consume` end with an error after their timeout, although the
acknowledgements are durable, and a new consumer gets nothing from `Fetch`.

**Test.** `TestConsumerCloseWaitsForAllCursors`, and "fetch fails until a new consumer has all cursors" in `TestClients`.
