# HANG-87: a streaming client does not learn the new addresses that it receives

**Found by** `TestPromisesHoldUnderAddressChanges`, which failed in 3 of 65 runs on a loaded machine. A producer tried five dead addresses for good.

**Cause.** A client learned addresses only from the route of its current stream, and not that of its spare node. In the traced run, the owner, the
spare and the standby changed their addresses within a second. The backup stream to the standby was the last one open, and its routes were not used.

**Wrong guess.** That the day's change for slow uploads (HANG-81) had caused it. That code does not run with small messages.

**Fix.** The client learns all three addresses of each route, from any stream.

**Limit.** A client that only streams still learns no address outside its routes, so it needs [one known address that works](../../docs/deployment.md).

**Test.** `TestClientLearnsTheAddressesThatItsBackupStreamReceives`. The audit then passed 125 of 125 runs, 16 at a time.
