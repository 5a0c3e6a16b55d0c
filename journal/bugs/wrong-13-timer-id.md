# A timer's message id changed when a failover repeated it

- **Found by:** an independent model tester of task code.
- **Symptom:** after a disconnection of the owner, 153 of 246 repeated timers ran with two ids, so their external effects were not
  idempotent.
- **Cause:** the id held the log index of the step that set the timer, and a timer can expire before that step commits.
- **Fix:** the id is derived from the stage, the timer's name and the id of the message that set it, and is logged with the timer.
- **Rejected:** starting timers at the commit, which delays every short timer by a round trip.
- **Cost:** about 60 bytes per timer in steps and checkpoints. Clusters with a node of protocol version 1 keep the old ids.
- **Test:** `TestTimerKeepsItsIDWhenAFailoverRepeatsIt`.
