# SECURITY-1: a forced recovery needed no authority

**Found by** an independent model tester of access control. A revoked admin token ran `cluster recover --force` on a revoked node,
which knew neither revocation. A node that had been off adopted that generation and passed it on, which undid the revocations and
lost a pipeline.

**Cause.** `RecoverCluster` needed only the admin role, and every node adopted any higher generation, through the view or through
a consensus announcement.

**Fix.** The request needs a token that is signed with the authority's key. The state records the node on which that happened, and
every message between nodes names it. A node drops all messages from a higher generation whose founder it knows as revoked or,
from protocol 3, that has no founder because an earlier release started it. Consensus enters a generation only through the view.

**Rejected.** A signature on the generation. It helps only against modified programs, and those can forge a higher configuration
epoch within a generation as easily: enrolled nodes are trusted. A recovery by the authority still undoes the revocations that no
reachable node has seen, as its report says.

**Cost.** `--force` needs `authority.pem`, and Go programs need `Client.ForceRecovery`. A node that has adopted an ignored
generation must be wiped.

**Tests.** `TestGenerationWithoutAuthorizationIsIgnored`, `TestForcedRecoveryAndSecondBootstrapAreGuarded`.
