# WRONG-8: a repetition that omitted a partition succeeded

**Found by** an independent model tester of the clients.

**Symptom.** A shorter or different second run exited 0 if it sent nothing to the partitions in which it differed.

**Cause.** Both clients verified only the partitions that the run had used.

**Fix.** Once a run has a message, a flush verifies all partitions. Two existing cases staged a late commit with such a run, and
now use an appending one.

**Cost.** None.

**What remains.** The failing run may already have stored messages in partitions where it did not differ.

**Test.** "repetition that omits a partition is refused" in `TestClients`.
