# HANG-49: a repeating producer that waits for `done` blocks (not fixed)

**Found by** an independent model tester of the clients.

**Symptom.** A named Go producer waited for each message's `done`. In its second run, the first call never came.

**Cause.** A task stores one running hash for each producer, so a repeated message is verified only with the last stored one.

**Fix.** Only a mitigation: `Producer.IsRepeating` tells a program when not to wait, and `Publish` says so.

**Rejected.** Calling `done` at once would confirm messages that differ from the stored ones. Failing after an idle time would
fail programs with slow input. A hash for each message needs unbounded state.

**Cost.** None.

**What remains.** A program that ignores this still blocks.

**Test.** `TestIsRepeatingEndsWithTheStoredMessages` covers the mitigation.

## Why no fix exists

`done(nil)` says that this message is stored. To say so for each of N repeated messages before the next is known, a verifier must tell every prefix from a different
one, which takes state proportional to N. The messages are trimmed, and existing producers have only their last hash, so that information is gone.

The client also cannot tell a caller that waits for `done` from one that waits for its input. A timeout would give the first an error, with which it still could
not finish, and would break the second, which works today.

## Independent review

An independent model reviewer agreed that this is [inherent](../../docs/guarantees.md#inherent-limits). `TestRepeatedMessageCompletesOnlyWithTheLastStoredOne` requires the documented behavior.
