package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func TestDrainWaitsForTheSpooledMessagesOfItsNode(t *testing.T) {
	status := &furrowv1.ClusterStatus{Spools: []*furrowv1.Spool{
		{Id: "a1", Node: "drone", State: "held", MessageCount: 7},
		{Id: "b2", Node: "drone", State: "loss"},
		{Id: "c3", Node: "tractor", State: "uploading", MessageCount: 3},
	}}
	require.Equal(t, []string{"messages in its held spool a1: 7"}, listDependencies(status, "drone"))
}

func TestDrainWaitsForANodeThatDidNotReportItsSpools(t *testing.T) {
	status := &furrowv1.ClusterStatus{SilentNodes: []string{"drone"}}
	require.Equal(t, []string{"the node does not answer, so its spools are unknown"}, listDependencies(status, "drone"))
	require.Empty(t, listDependencies(status, "tractor"))
}

func TestDrainWaitsForTheArtifactsOfItsNode(t *testing.T) {
	require.Regexp(t, "artifact", listDependencies(&furrowv1.ClusterStatus{DrainingArtifactHolders: []string{"drone"}}, "drone"))
}
