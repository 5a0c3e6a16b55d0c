# A removed stage that had ended kept its reservation

- **Found by:** an independent model tester of histories.
- **Symptom:** its replacement stayed `unplaced` until one old dead letter was consumed.
- **Cause:** the control state learned only of the deletion, which waits for all consumers.
- **Fix:** a removed task reports its end. From then on it has no code, resources or constraints, so any node can serve its
  outputs.
- **Cost:** one more command per removed task, from protocol version 3.
- **Test:** `TestEndedTaskNeedsNoResourcesAndNoCode`.
