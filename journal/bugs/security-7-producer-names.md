# SECURITY-7: a publish token can use any producer name (not fixed)

**Found by** an independent model tester of access control.

**Symptom.** One device appended under the name of another, whose next request failed with `PRODUCER_MISMATCH`.

**Cause.** A publish token names no producers.

**Rejected.** Binding a name to the token that first used it. A node cannot tell another device from the same one with a replaced token, so every replacement would lock its
device out until `producer delete`, which ends the deduplication. It would also break the repetition of a failed command with another token, and let any token
reserve names first. Names in the token, as consumers have, would be a new option that protects no one while an unrestricted token exists.

**Test.** `TestPublishTokenCannotUseTheProducerOfAnotherToken` is an expected failure.
