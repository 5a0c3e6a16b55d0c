# LOSS-38: `flush` succeeded after a timeout had ended the iterator of `publish_all`

**Found by** a model tester, by reading. A model developer reproduced it.

**Symptom.** A generator called `flush`, or fetched from another pipeline, and that call timed out. `publish_all` and `spool_all` raised the
error, and the advised `flush` succeeded without the generator's other messages.

**Cause.** A generator that has raised looks exhausted.

**Fix.** The producer remembers that the iterator raised, and the next `flush` raises `CONFLICT` with the number of messages that it had read.

**Rejected.** Resuming is impossible, because Python has closed the generator. A permanent error would keep the caller from passing the rest.

**Cost.** A program that catches such a timeout and then leaves the `with` block gets that `CONFLICT` there.

**Test.** `test_flush_reports_iterator_that_a_timeout_has_ended`.
