# WRONG-38: `consume` died of SIGPIPE, and repeated results that were read

**Found by** an independent model tester of the clients.

**Symptom.** With a backlog larger than the pipe, a reader of five lines got the same five in every run.

**Cause.** Go ends a process whose write to standard output gets `EPIPE`, so the cursor was never committed.

**Fix.** The command handles the signal, and acknowledges what has left the pipe. A failed write clears the error of a socket, so a socket that is closed
during a write counts as unread.

**Cost.** None.

**Test.** `TestStandardStreamsAndFiles/ReaderMayCloseDuringAWrite`, and `UnreadResultsInASocketAreNotAcknowledged` with a full socket.
