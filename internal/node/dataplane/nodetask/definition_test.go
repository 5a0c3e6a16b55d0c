package nodetask

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

func TestUpdateThatReusesAnUndoneRevisionIsAdopted(t *testing.T) {
	t.Parallel()
	parsePipeline := func(reader string) *controlstate.Pipeline {
		file, err := spec.Parse([]byte("{name: p, stages: [{name: first, placement: per_node, handler: identity}, " +
			"{name: " + reader + ", inputs: [first], placement: per_node, handler: identity}]}"))
		require.NoError(t, err)
		return &controlstate.Pipeline{Spec: file.Pipeline, Revision: 2}
	}
	definition := adoptRevision(nil, parsePipeline("undone"), 0, "drone")
	require.True(t, isAdopted(definition, parsePipeline("undone"), 0, "drone"))
	require.False(t, isAdopted(definition, parsePipeline("present"), 0, "drone"))
}
