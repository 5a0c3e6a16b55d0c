# SECURITY-7: a publish token can use any producer name

**Found by** an independent model tester of access control.

**Symptom.** One device appended under the name of another, whose next request failed with `PRODUCER_MISMATCH`.

**Cause.** A publish token names no producers.

**Fix.** A token can name the prefixes of its producers, as a read token names its consumers. Every request that takes a producer name checks
them. Unnamed runs stay possible: their random names start with `unnamed_`, and no publish token can list them. Only an admin may use a name of a node's spool.
The prefixes have another separator than consumers, so a node of protocol 3 refuses such a token instead of ignoring its restriction.

**Rejected.** Binding a name to the token that first used it. A node cannot tell another device from the same one with a replaced token, so every replacement would lock its
device out until `producer delete`, which ends the deduplication. It would also break the repetition of a failed command with another token, and let any token
reserve names first. A namespace for each token: a replaced token would silently store a repeated input again. Requiring `--producer`: every
documented use of a publish token would fail.

**Limit.** A token without prefixes is one for the whole fleet. `token create` says so.

**Test.** `TestPublishTokenUsesOnlyItsOwnProducers`.

## Independent review

An independent model reviewer found the fix incomplete, and restored the row and its expected failure (`TestDefaultPublishTokenCannotUseTheProducerOfAnotherToken`).
The original reproducer still succeeds, because the safe form is an option.

Sketch of a fix: `token create --role publish` requires `--producer PREFIX` or `--any-producer`, as a `read` token needs `--consumer`. Issued tokens keep working,
so only scripts that create tokens need an upgrade step.

**Failed attempt.** Commit `f581c69f` implements that sketch with a test, and was reverted: five of the testers' scripts create a publish token as the manual of `bbb3013` says, and must keep working.
A default token for unnamed producers only would break one of them too, which publishes as `camera`, and its error would appear only on the device.
