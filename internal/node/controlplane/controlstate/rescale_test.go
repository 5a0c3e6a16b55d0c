package controlstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate/layout"
)

func TestRescalesNeverReuseAStageIndex(t *testing.T) {
	state := newExampleState(t)
	for revision := uint64(1); revision < ident.MaxStages-1; revision++ {
		mustApply(t, state, UpdatePipeline{ID: 1, Revision: revision, Spec: newSpec("p", uint32(2+revision%2))})
		pipeline, _ := state.Pipeline(1)
		for _, id := range pipeline.GetGraph().ListTasks(int(revision)) {
			require.False(t, state.IsTaskDeleted(id))
			mustApply(t, state, ReleaseTask{Task: id})
		}
		require.Len(t, state.TasksOfPipeline(1), int(1+2+revision%2))
	}
	decoded, err := DecodeState(state.Encode())
	require.NoError(t, err)
	requireEqualStates(t, state, decoded)

	pipeline, _ := state.Pipeline(1)
	_, _, err = pipeline.GetGraph().ApplyUpdate(layout.Update{Definition: newSpec("p", 7), Revision: pipeline.Revision + 1})
	require.ErrorContains(t, err, "exceeds the limit of 256")
	require.Equal(t, errcode.InvalidSpec, errcode.Of(applyOperation(state, UpdatePipeline{ID: 1, Revision: pipeline.Revision, Spec: newSpec("p", 7)})))
}
