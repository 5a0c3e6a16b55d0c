# LOSS-4: `Producer.Close` dropped messages that `Publish` had accepted

**Found by** an independent model tester of the clients.

**Symptom.** One goroutine published while another closed. Both got nil, and hundreds of messages were not stored.

**Cause.** `Close` flushed, spent a consensus round on checking that the pipeline exists, and only then refused `Publish`.

**Fix.** `Publish` returns `ErrClosed` from the start of `Close`, also if it is waiting for the window.

**Cost.** None.

**Test.** `TestProducerCloseStoresAllAcceptedMessages`.
