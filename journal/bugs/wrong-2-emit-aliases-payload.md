# Emit did not copy an extended input payload

- **Found by:** an independent model tester of task code.
- **Symptom:** a handler in the node binary emitted `append(message.Payload, 'A')` and then the same with `'B'`. Both results
  ended in B.
- **Cause:** `Emit` skips the copy of a payload that starts at the input's address. Inputs had spare capacity, so both appends
  shared it.
- **Fix:** the handler receives a payload without spare capacity, as a subprocess does. Calls of `Emit` from several goroutines of
  one step could also overwrite each other's outputs, and now take a lock.
- **Cost:** an uncontended lock per output.
- **Test:** `TestEmitCopiesAnExtendedInputPayload`, `TestConcurrentEmitsLoseNoOutput`.
