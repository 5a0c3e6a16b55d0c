# HANG-45: `Publish` of a message above the window never returned

**Found by** an independent model tester of the clients.

**Symptom.** A message of 9 MiB waited while another goroutine published 1,345 small ones.

**Cause.** It needed an empty window, and later calls overtook it. `Flush` waited for later messages in the same way.

**Fix.** Calls get the window in order, and `Flush` waits only for earlier messages.

**Cost.** Small messages wait behind a large one.

**Test.** `TestConcurrentMessagesStarveNeitherPublishNorFlush`.
