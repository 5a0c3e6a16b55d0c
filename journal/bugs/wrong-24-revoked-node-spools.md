# WRONG-24: a revoked node kept spooling, and blamed the quorum

**Found by** an independent model tester of access control.

**Symptom.** `publish --spool` exited 0 and `/healthz` answered 200, although nothing could be uploaded.

**Cause.** Peers close their sessions at once, so the node's view lacks its revocation. Their refusal was only logged.

**Fix.** The transport remembers that refusal until a handshake succeeds. `Spool`, `/healthz` and the cause of a waiting spool
report it.

**Cost.** None. A node out of range cannot know.

**Test.** `TestRevokedNodeRefusesToSpool`.

**Later.** An independent model tester found that a reboot out of range forgot the refusal. The file `node-revoked` in the data directory now keeps it, and the test reboots the node.
