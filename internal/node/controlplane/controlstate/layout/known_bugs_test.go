package layout_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate/layout"
	"furrow.example/furrow/internal/testing/knownbug"
)

func TestDeadLettersThatAnEarlierProtocolDisabledStayReadable(t *testing.T) {
	const current, earlier = layout.InheritanceProtocolVersion, layout.InheritanceProtocolVersion - 1
	// The first update disables the dead letters of the stage, and the others keep them disabled.
	hasDeadLettersAfterUpdates := func(protocolVersions ...uint32) bool {
		initial := parseDefinition("a")
		initial.Stages[0].DeadLetter = true
		graph := layout.NewGraph(pipelineID, initial, nil)
		for index, protocolVersion := range protocolVersions {
			recorded, history, err := graph.ApplyUpdate(layout.Update{
				Definition: parseDefinition("a"), Revision: uint64(index + 2), ProtocolVersion: protocolVersion,
				IsNeverAssigned: func(ident.TaskID) bool { return false },
			})
			require.NoError(t, err)
			graph = layout.NewGraph(pipelineID, recorded, history)
		}
		return graph.HasDeadLetters(0)
	}
	require.True(t, hasDeadLettersAfterUpdates(current, current))
	knownbug.ExpectFailure(t, "OTHER-32", hasDeadLettersAfterUpdates(earlier, current))
}
