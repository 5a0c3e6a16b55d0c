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

## The default token

Only one design lets those scripts run and makes their tokens safe, so the first rejection above is reversed: a name is bound to the token that first uses it.

**Fix.** Each task and each spool stores that token's id. A publish token without prefixes is refused for a name of another token, unless that is revoked. A token with a matching prefix
and an admin are never refused, and bind only free names. `GetProducer` carries the claim. Any other request of a default token first asks the task, and its node keeps the answer for up to a minute.
A stream asks when it opens, so the idle one of a standby is ready for a failover.

**Rejected.** A token id in each publish: it costs every request 14 bytes, and a gateway merges the requests of one name. Bindings in the control state: new names would need the quorum.
Bindings in the producer fences: 4,096 other names would evict them. A name that has a position keeps its binding.

**Cost.** One record for each new name and partition. For a default token, one round trip to the owner for each stream, and each minute of other calls. A device whose default token is replaced is refused until the old
one is revoked, and its node knows that.

**Limit.** A token can take a name before its device first uses it, which then gets an error that names that token. Nothing is mixed. Names are bound from protocol 4.

**Tests.** `TestDefaultPublishTokenCannotUseTheProducerOfAnotherToken`, `TestOtherNamesDoNotEvictTheTokenOfAProducer`.
