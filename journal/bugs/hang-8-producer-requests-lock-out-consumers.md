# HANG-8: retrying producers locked out the consumer

- **Found by:** an independent model tester of the clients.
- **Symptom:** After about 950 abandoned `GetProducer` calls to a blocked source, `consume` and `consumer delete` failed with `BACKPRESSURE`.
- **Cause:** Those calls wait for a step, but shared their limit of pending bytes with the requests of consumers.
- **Fix:** Calls for the position of a producer have their own limit. So do opening and acknowledging, because exports and deferred deletions can wait too.
- **Cost:** None.
- **Test:** `TestAbandonedProducerRequestsDoNotLockOutAConsumer`.
