# Go state that embeds time.Time lost its other fields

- **Found by:** an independent model tester of task code.
- **Symptom:** with `struct { time.Time; Count int }`, a keyed count stayed at 1, and a stateful one started again at each
  checkpoint.
- **Cause:** the check of the state type trusted every `GobEncode` or `MarshalBinary`, also one promoted from an embedded field.
- **Fix:** such a type, at any depth, refuses to start and names the field. A struct that declares its own encoder is still
  accepted. The check also could not see into interfaces, nor find cycles, on which gob overflows the stack. Each encoding now
  checks those values, and fails with the cause.
- **Rejected:** saving the other fields too. That needs a second encoding beside gob, and values that are already stored lack them
  anyway.
- **Cost:** a program with such a type must name the field. State with interfaces or recursive types is traversed once more per
  encoding.
- **Test:** `TestPromotedEncoderThatOmitsFieldsIsRefused`, `TestValueThatGobCannotSaveIsAnError`.
