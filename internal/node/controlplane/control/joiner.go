package control

import (
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
)

// joinTimeout bounds one attempt, unless replies are slow. Attempts repeat until one succeeds.
const joinTimeout = 3 * time.Second

// joiner proposes this node's Join whenever the view shows it Down, removed, or with another incarnation or address.
//
// A restart and a second process with the same credentials both begin by replacing the previous incarnation. They differ
// in that only a running incarnation joins again. The process that sees that happen stops joining, so the other stays.
type joiner struct {
	local
	requester *requester
	// node is the record to join with. Its Status stays Draining once this incarnation was drained, so that a false
	// verdict does not cancel the drain.
	node controlstate.Node

	// pendingJoinCount is the join count of the attempt in progress, or 0.
	pendingJoinCount uint64
	isMember         bool
	// absentSince is when this node started, or learned that it was no longer a member.
	absentSince time.Duration

	// predecessor is the record that the latest attempt replaces if it succeeds.
	predecessor controlstate.Node
	// replaced holds the join count at which this incarnation replaced each other one.
	replaced    map[ident.Member]uint64
	isDuplicate bool
	onDuplicate func(other controlstate.Node)
}

// OnDuplicate sets the listener that runs, at most once, when this process leaves its name to another running one.
func (s *Service) OnDuplicate(listener func(other controlstate.Node)) {
	s.joiner.onDuplicate = listener
}

// SetAddresses changes the addresses that this node advertises to nodes and to clients.
func (s *Service) SetAddresses(address, apiAddress string) {
	s.addresses.ownAddress = address
	s.joiner.node.Address, s.joiner.node.APIAddress = address, apiAddress
	s.joiner.reconcileMembership()
}

func newJoiner(shared local, node controlstate.Node, requester *requester) *joiner {
	node.Member, node.Status, node.JoinCount, node.Version = shared.env.Self, controlstate.NodeUp, 0, 0
	return &joiner{
		local: shared, requester: requester, node: node, absentSince: shared.env.Clock.Now(),
		replaced: map[ident.Member]uint64{}, onDuplicate: func(controlstate.Node) {},
	}
}

func (j *joiner) reconcileMembership() {
	wasMember := j.isMember
	j.isMember = j.state.IsLive(j.env.Self)
	switch {
	case j.isMember && !wasMember:
		j.env.Logger.Info("joined cluster", "duration", j.env.Clock.Now()-j.absentSince)
	case !j.isMember && wasMember:
		j.absentSince = j.env.Clock.Now()
	}

	record, found := j.state.Node(j.env.Self.Name)
	switch {
	case j.isMember:
		j.node.Status = record.Status
		if j.predecessor.Member != j.env.Self && record.JoinCount == j.predecessor.JoinCount+1 {
			j.replaced[j.predecessor.Member] = record.JoinCount
		}
		if record.Address != j.node.Address || record.APIAddress != j.node.APIAddress {
			j.proposeJoin(*record)
		}
	case j.isDuplicate || !j.view.HasCluster() || j.state.IsRevoked(j.env.Self.Name):
	case !found:
		j.proposeJoin(controlstate.Node{})
	case j.hasRejoined(record):
		j.isDuplicate = true
		j.onDuplicate(*record)
	default:
		j.proposeJoin(*record)
	}
}

// hasRejoined reports whether the incarnation of record has joined since this one replaced it.
func (j *joiner) hasRejoined(record *controlstate.Node) bool {
	joinCount, wasReplaced := j.replaced[record.Member]
	return wasReplaced && record.JoinCount > joinCount
}

// proposeJoin does not wait for an attempt with another join count: that one came from an older view, and will fail.
func (j *joiner) proposeJoin(predecessor controlstate.Node) {
	joinCount := predecessor.JoinCount + 1
	if j.pendingJoinCount == joinCount {
		return
	}
	j.pendingJoinCount, j.predecessor = joinCount, predecessor
	join := controlstate.Join{Node: j.node}
	join.Node.JoinCount = joinCount
	timeout := max(joinTimeout, 4*j.getReplyTimeout()) // Each attempt is another command.
	j.requester.startRequest(controlstate.Request{Operations: []controlstate.Operation{join}}, false, timeout, func([]error, error) {
		// The delay keeps an immediate refusal from becoming a busy loop.
		platform.RunAfterTimeout(j.env, j.getReplyTimeout, func() {
			if j.pendingJoinCount == joinCount {
				j.pendingJoinCount = 0
				j.reconcileMembership()
			}
		})
	})
}
