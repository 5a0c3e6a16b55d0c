# HANG-18: a node of an earlier cluster destroyed the quorum

**Found by** two independent model testers, of the control plane and of the operator's tools. One node returned with the disk of a
trial cluster that had the same credentials. The voters adopted its higher configuration epoch and deleted their votes.

**Cause.** Only control messages had a cluster id.

**Fix.** Every message starts with a field that names the sender's cluster, and one filter below all services checks it. Earlier
releases skip the field. Their messages are accepted only from a disk that the view knows or a node that has sent this cluster's
id, and not at all once the cluster has protocol 3. A node without a cluster accepts only control messages.

**Rejected.** A check in the handshake: an empty node gets its cluster while its sessions last.

**Cost.** 8 bytes and one allocation per message; about 20 bytes after a forced recovery.

**Tests.** `TestNodeOfEarlierClusterLeavesQuorumIntact`, `TestMessageWithoutOriginNeedsKnownPeerAndEarlierProtocolVersion`.
