package api

import (
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/control"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/placement"
	"furrow.example/furrow/internal/node/controlplane/scheduler"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// summarizeQuorum returns the fields about voters and node counts. Only a quorum can mark a node Down, so the probe
// overrides the records of silent voters. It runs on the event loop.
func summarizeQuorum(state *controlstate.State, quorum control.QuorumStatus) *furrowv1.ClusterStatus {
	status := &furrowv1.ClusterStatus{
		HasQuorum:        quorum.HasQuorum,
		NoQuorumReason:   quorum.Reason,
		NodeCount:        uint32(len(state.Nodes())),
		ProtocolVersion:  state.ProtocolVersion(),
		TargetVoterCount: uint32(scheduler.CountVoters(len(placement.ListUpNodes(state)))),
	}
	for _, node := range state.Nodes() {
		if node.Status != controlstate.NodeDown && !slices.Contains(quorum.SilentVoters, node.Member.Name) {
			status.LiveNodeCount++
		}
	}
	for _, voter := range slices.SortedFunc(slices.Values(state.Voters()), ident.Member.Compare) {
		status.Voters = append(status.Voters, voter.Name)
		if !state.IsLive(voter) || slices.Contains(quorum.SilentVoters, voter.Name) {
			status.AbsentVoters = append(status.AbsentVoters, voter.Name)
		}
	}
	return status
}
