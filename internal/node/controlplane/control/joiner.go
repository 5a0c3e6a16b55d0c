package control

import (
	"time"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

// joinTimeout bounds one attempt. Attempts repeat until one succeeds.
const joinTimeout = 3 * time.Second

// joiner proposes this node's Join whenever the view shows it Down, removed, or with another incarnation.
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
}

func newJoiner(shared local, node controlstate.Node, requester *requester) *joiner {
	node.Member, node.Status, node.JoinCount, node.Version = shared.env.Self, controlstate.NodeUp, 0, 0
	return &joiner{local: shared, requester: requester, node: node, absentSince: shared.env.Clock.Now()}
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
	case !j.view.HasCluster() || j.state.IsRevoked(j.env.Self.Name):
	case found:
		j.proposeJoin(record.JoinCount + 1)
	default:
		j.proposeJoin(1)
	}
}

// proposeJoin does not wait for an attempt with another join count: that one came from an older view, and will fail.
func (j *joiner) proposeJoin(joinCount uint64) {
	if j.pendingJoinCount == joinCount {
		return
	}
	j.pendingJoinCount = joinCount
	join := controlstate.Join{Node: j.node}
	join.Node.JoinCount = joinCount
	j.requester.startRequest(controlstate.Request{Operations: []controlstate.Operation{join}}, joinTimeout, func([]error, error) {
		// The delay keeps an immediate refusal from becoming a busy loop.
		j.env.Clock.AfterFunc(j.getReplyTimeout(), func() {
			if j.pendingJoinCount == joinCount {
				j.pendingJoinCount = 0
				j.reconcileMembership()
			}
		})
	})
}
