package api

import (
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/control"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/scheduler"
	"furrow.example/furrow/internal/node/status/overview"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// summarizeQuorum returns the fields about voters. It runs on the event loop.
func summarizeQuorum(state *controlstate.State, quorum control.QuorumStatus) *furrowv1.ClusterStatus {
	status := &furrowv1.ClusterStatus{
		HasQuorum:        quorum.HasQuorum,
		NoQuorumReason:   quorum.Reason,
		SilentNodes:      quorum.SilentVoters,
		ProtocolVersion:  state.ProtocolVersion(),
		TargetVoterCount: uint32(scheduler.CountTargetVoters(state)),
	}
	for _, voter := range slices.SortedFunc(slices.Values(state.Voters()), ident.Member.Compare) {
		status.Voters = append(status.Voters, voter.Name)
		if quorum.HasQuorum && scheduler.IsRetainedVoter(state, voter) {
			status.RetainedVoters = append(status.RetainedVoters, voter.Name)
		} else if !state.IsLive(voter) || slices.Contains(quorum.SilentVoters, voter.Name) {
			status.AbsentVoters = append(status.AbsentVoters, voter.Name)
		}
	}
	return status
}

// countNodes sets the fields about nodes. status has only the silent voters so far. Only a quorum can mark a node Down,
// so their silence overrides their records.
func countNodes(status *furrowv1.ClusterStatus, nodes []*furrowv1.Node) {
	silentVoters := status.GetSilentNodes()
	status.SilentNodes = nil
	for _, node := range nodes {
		switch name := node.GetName(); {
		case node.GetStatus() == overview.NodeAbsent:
			status.AbsentNodes = append(status.AbsentNodes, name)
			continue
		case node.GetStatus() == controlstate.NodeDown.String():
			status.DownNodes = append(status.DownNodes, name)
		case node.GetStatus() == overview.NodeSilent, slices.Contains(silentVoters, name) && !node.GetHasUsage():
			status.SilentNodes = append(status.SilentNodes, name)
		default:
			status.LiveNodeCount++
		}
		status.NodeCount++
	}
}
