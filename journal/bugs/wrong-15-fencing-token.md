# The fencing token repeated after a timeout, and decreased at a rescale

- **Found by:** two independent model testers, of task code and of live changes.
- **Symptom:** a hung handler overwrote a fenced store, because its successor had the same epoch. A rescale took the epoch from
  200 to 100.
- **Cause:** the token was the owner's ballot. A new instance does not change that, and new tasks start from the first one.
- **Fix:** the token is the ballot plus a logged increment: 1 for each further instance of an owner, and 2^32 for each replaced
  stage of that name. An instance waits for the commit of its increment, so no later owner can have a lower sum. The checkers of
  local recovery, which recognized a restart by its equal epoch, now use the ballot. A first attempt, the next epoch on the same node,
  missed a restart after an instance without a step, as an independent checker found.
- **Rejected:** a new assignment per restart, which needs a quorum; and bit fields, because the high half of a ballot is the
  generation.
- **Cost:** one commit before the first step of such an instance. `Context.Epoch` can exceed the status's epoch and 32 bits. It
  needs protocol version 3.
- **Tests:** `TestEpochIsGreaterInEachLaterInstance` and `TestRestartIsDetectedByItsBallot`.
