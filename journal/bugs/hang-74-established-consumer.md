# HANG-74: an unavailable new task blocked every `Fetch` of an established consumer

**Found by** a model tester, by reading. A model developer reproduced it.

**Symptom.** After an update had added an unplaced task, a Python consumer got only `UNAVAILABLE`, although other tasks had results.

**Cause.** The check of [LOSS-9](loss-9-consumer-registration.md) took a consumer without an acknowledgement in the current tasks for a new one.

**Fix.** A request with `cursor_indexes` follows a successful one, and skips that check. The first request of a process still needs all tasks or an acknowledgement.

**Cost.** None.

**Test.** "established consumer reads the available stages" in `TestClients`.
