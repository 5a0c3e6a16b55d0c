// Package control keeps a node's view of the control state current, and changes that state through consensus.
//
// A request travels like this:
//
//	requester (any node) ──Forward──▶ batcher (a voter) ──▶ epaxos.Group ──▶ view of every voter
//	                                     │                                         │ Entries
//	                                     └──Push──▶ new task owners                ▼
//	requester finds the results in its own view ◀────────────────────── tree of learners
//
// Each part is a small state machine in its own file:
//
//   - requester retries a request until the local view has executed it, and decides which error is truthful.
//     For a submission, it also checks the quorum and counts the durable copies.
//   - batcher combines requests into consensus commands; pusher sends assignments straight to their new owners.
//   - uplink keeps a parent in the tree, or searches for one; addressBook tells the network where nodes listen.
//   - referrer sends the nodes that search for a parent on to this node's children, when too many arrive together.
//   - adoptionCheck selects the cluster of a node with an empty disk.
//   - publisher serves entries and snapshots; fetcher applies them and requests what is missing.
//   - joiner proposes this node's Join whenever the view lacks it.
//   - prober asks several nodes about their durable views, for submissions, bootstrap and forced recovery.
//   - founderCheck keeps a restarted founder from voting until an operator confirms that the cluster has not grown.
package control
