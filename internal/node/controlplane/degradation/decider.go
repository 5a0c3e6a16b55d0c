package degradation

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/degradation/degradationpb"
	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/platform"
)

const (
	proposalTimeout = 3 * time.Second
	// voteLifetime lets the votes on several reports add up, because a weak link loses many.
	voteLifetime = 5 * sampleInterval
	// A later decider leaves each earlier one this many round trips to record the status.
	backoffRoundTrips = 4

	// At most one in nodesPerDegradedNode is degraded, because the others take its load.
	nodesPerDegradedNode = 3
	// minUpCount is the number of replicas of a log. With fewer other nodes, a move relieves nothing.
	minUpCount = 3
)

// vote is a peer's opinion that the status in a record should change.
type vote struct {
	peer       string
	node       *controlstate.Node
	expiryTime time.Duration
}

// decider proposes the changes of status that this node receives as a voter.
type decider struct {
	env      platform.Env
	control  Control
	detector Detector
	state    *controlstate.State
	votes    []vote
	// isProposing holds the nodes for which this voter has a proposal in flight.
	isProposing map[string]bool
}

func newDecider(env platform.Env, control Control, detector Detector) *decider {
	return &decider{env: env, control: control, detector: detector, state: control.State(), isProposing: map[string]bool{}}
}

// countVote returns the record that received concerns, if enough peers have voted to change it.
func (d *decider) countVote(peer string, received *degradationpb.Vote) (node *controlstate.Node, hasMajority bool) {
	node, found := d.state.Node(received.GetNode())
	if !found || node.Version != received.GetReport().GetVersion() {
		return nil, false
	}
	now, voteCount := d.env.Clock.Now(), uint32(0)
	d.votes = slices.DeleteFunc(d.votes, func(other vote) bool { return now >= other.expiryTime || other.node == node && other.peer == peer })
	d.votes = append(d.votes, vote{peer: peer, node: node, expiryTime: now + voteLifetime})
	for _, counted := range d.votes {
		if counted.node == node {
			voteCount++
		}
	}
	return node, voteCount >= received.GetReport().GetRequiredVoteCount()
}

// scheduleChange reverses the status in the record node, unless an earlier decider does.
func (d *decider) scheduleChange(node *controlstate.Node, hasDiskLag bool) {
	name := node.Member.Name
	deciders := detector.ListDeciders(d.state, name)
	rank := slices.Index(deciders, d.env.Self.Name)
	if rank < 0 {
		return
	}
	d.env.Clock.AfterFunc(platform.ComputeTimeout(d.env.Network, "", rank*backoffRoundTrips, time.Duration(rank)*sampleInterval), func() {
		switch current, _ := d.state.Node(name); {
		case current != node || d.isProposing[name]:
		case d.admitChange(hasDiskLag):
			d.proposeStatus(node, node.Status != controlstate.NodeDegraded, false)
		case rank == len(deciders)-1 || d.detector.IsDrainingRouteFailure(): // No later decider will act.
			d.env.Network.Send(name, platform.ServiceDegradation, platform.ClassHeartbeat,
				&degradationpb.Envelope{Message: &degradationpb.Envelope_Deferral{Deferral: &degradationpb.Deferral{}}})
		}
	})
}

// admitChange defers the moves that would add to an overload of the fleet. A slow disk is no sign of one.
func (d *decider) admitChange(hasDiskLag bool) bool {
	if hasDiskLag {
		return d.env.Budget.AdmitRepair(platform.WorkDegradation)
	}
	return !d.detector.IsDrainingRouteFailure() && d.env.Budget.AdmitOptional(platform.WorkDegradation)
}

func (d *decider) proposeStatus(node *controlstate.Node, isDegraded, isStopping bool) {
	name := node.Member.Name
	if d.isProposing[name] || !d.control.IsConnected() || isDegraded && (node.Status != controlstate.NodeUp || !canSpareNode(d.state)) {
		return
	}
	d.isProposing[name] = true
	change := controlstate.SetDegraded{Member: node.Member, Version: node.Version, IsDegraded: isDegraded, IsStopping: isStopping}
	d.control.Propose(0, []controlstate.Operation{change}, proposalTimeout, func([]error, error) { delete(d.isProposing, name) })
}

// canSpareNode reports whether one more node may be degraded. Concurrent proposals can exceed the limits.
func canSpareNode(state *controlstate.State) bool {
	counts := map[controlstate.NodeStatus]int{}
	for _, node := range state.Nodes() {
		counts[node.Status]++
	}
	upCount, degradedCount := counts[controlstate.NodeUp], counts[controlstate.NodeDegraded]
	return upCount > minUpCount && (degradedCount+1)*nodesPerDegradedNode <= upCount+degradedCount
}
