// Package epaxos orders commands without a leader. It implements EPaxos*, which is Egalitarian Paxos with corrected
// recovery (arXiv:2511.02743), and adds reconfiguration and tolerance of rolled-back disks.
//
// # One configuration
//
// Every voter coordinates its own sequence of instances. Consensus decides, for each instance, either Nop or the
// coordinator's command with a set of dependencies. Two invariants make all voters execute conflicting commands in
// one order:
//
//   - Agreement: all voters commit the same value for an instance.
//   - Visibility: of two committed commands that conflict, at least one depends on the other.
//
// A replica holds the state of one configuration. Read acceptor.go (how a voter answers), coordinator.go (the fast
// and slow paths), recovery.go and execution.go for safety; attempt.go, monitor.go and catchup.go for liveness.
//
// # Persistence
//
// A vote is fsynced before it is sent or counted. Nothing else waits for the disk, so the fast path costs one round
// trip and one fsync. Requests need no fsync because no later incarnation reuses their instance or ballot. Commits
// need none because recovery derives the same value from the votes, and draws no conclusion from a restarted
// coordinator's lack of a commit.
//
// # Restarts
//
// A configuration names each voter's disk and incarnation. A node with another disk is not that voter. A node with
// another incarnation is a restarted voter, whose disk may be an old copy. The invariants hold if at most two voters
// of a configuration of three or more lose fsynced state. See quorum.go, restart.go, wiped.go and absence.go.
//
// # Reconfiguration
//
// Reconfigure conflicts with every command, so all voters execute the same commands before it. It ends the epoch.
// The next one starts from a snapshot of the application, with no instances. A Group follows this sequence of
// configurations: see group.go, transition.go, handover.go, offer.go and download.go.
package epaxos
