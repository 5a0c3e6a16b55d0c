# A misspelled `payload` was acknowledged as an empty message

**Found by** an independent model tester of the clients, as a lead.

**Symptom.** A JSON `Publish` with `value` in place of `payload` was acknowledged, and stored an empty message.

**Cause.** The JSON codec ignored all unknown fields.

**Fix.** `Publish` and `Spool` refuse an unknown field within a message.

**Rejected.** Refusing all unknown fields: a newer client could then not use an older node.

**Cost.** A request with another unknown field is decoded three times.

**Test.** "unknown field of a message is refused" in `TestClients`.
