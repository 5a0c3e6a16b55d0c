package layout_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
	"furrow.example/furrow/internal/node/controlplane/controlstate/layout"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func TestReaddedStageInheritsFromTheRemovedStage(t *testing.T) {
	const keptIndex, removedIndex, addedIndex = 1, 2, 3
	recorded, history, err := buildGraph(t, "a b:a c:a; a b:a").ApplyUpdate(layout.Update{
		Definition: parseDefinition("a b:a c:a"), Revision: 3, ProtocolVersion: layout.InheritanceProtocolVersion,
		IsNeverAssigned: func(ident.TaskID) bool { return false },
	})
	require.NoError(t, err)
	removed, target := ident.NewTaskID(pipelineID, removedIndex, 0), layout.InheritanceID{StageIndex: addedIndex, Version: 6}
	history = layout.NewGraph(pipelineID, recorded, history).AddReport(ident.NewTaskID(pipelineID, keptIndex, 0), target, nil)
	graph := layout.NewGraph(pipelineID, recorded, history)
	require.Equal(t, []layout.InheritanceID{target}, graph.ListMissingReports(removed))

	history = graph.AddReport(removed, target, []*controlstatepb.InheritedConsumer{{Name: "offline", Scope: furrowv1.ConsumerScope_CONSUMER_SCOPE_STAGE}})
	require.Len(t, history.Stages[addedIndex].Inheritances[0].Consumers, 1)
	require.Empty(t, history.Stages[addedIndex].Inheritances[0].Origins)

	_, history = graph.ReleaseTask(removed, 0, 0, layout.InheritanceProtocolVersion)
	require.Empty(t, history.Stages[addedIndex].Inheritances[0].Origins, "a deleted stage cannot report")
}
