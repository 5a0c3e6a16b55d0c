# WRONG-31: `consume >> FILE` joined a result to an incomplete line

**Found by** an independent model tester of the clients.

**Symptom.** After a short write, the only copy of a result was the tail of a broken line.

**Cause.** The command did not look at the end of its file.

**Fix.** Its first result starts a new line if the file does not end with one.

**Rejected and failed attempts.** Truncating the file was rejected, because the line may be another program's.

**Cost.** The fragment stays in the file.

**Test.** `TestStandardStreamsAndFiles/ResultDoesNotContinueAnIncompleteLine`.
