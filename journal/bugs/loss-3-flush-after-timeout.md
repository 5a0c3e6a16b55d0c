# LOSS-3: `flush` after a failed `publish_all` dropped the rest of the call

**Found by** independent model testers of the clients and of the spool.

**Symptom.** `publish_all` of 1,000 messages timed out. The advised `flush` succeeded, and 65 were stored. `spool_all` and Go's
`Spool` did the same.

**Cause.** The call sent each full batch from within its loop over the input. An error ended the loop, so the rest never became
pending.

**Fix.** The producer keeps the rest of the call, and `flush` continues with it. A list is validated and copied first, so an
invalid message adds nothing, and the caller may reuse the list. An iterator is read on demand; at an invalid message, the error
says how many preceded it.

**Rejected.** Reading every iterable into memory: the manual asks for one `publish_all` for a whole file, and a generator may be
endless.

**Cost.** A list of strings is held once more, encoded, during the call.

**Test.** `ProducerTest.test_flush_completes_failed_call` in Python, and `TestFlushCompletesFailedSpoolCall`.

**Regression.** A model tester of the fix found that `flush` resumed an endless iterator after Ctrl-C, and failed if the iterator
called it. The rest is now kept only after a failed request: `test_flush_does_not_resume_interrupted_call`, `test_iterator_may_call_flush`.
