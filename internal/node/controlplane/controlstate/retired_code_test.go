package controlstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func newSpecWithCode(artifact string) *furrowv1.PipelineSpec {
	definition := newSpec("p", 2)
	for _, stage := range definition.Stages {
		stage.Artifact = artifact
	}
	return definition
}

func TestCodeIsRetainedOnlyWhileATaskMayNeedIt(t *testing.T) {
	state := newExampleState(t)
	updateCode := func(revision uint64, artifact string) *Pipeline {
		mustApply(t, state, UpdatePipeline{1, revision, newSpecWithCode(artifact), nil, nil})
		state = copyState(t, state)
		pipeline, _ := state.Pipeline(1)
		return pipeline
	}
	updateCode(1, "b")
	updateCode(2, "b")
	pipeline := updateCode(3, "c")
	for revision, expected := range map[uint64]string{2: "b", 3: "b", 4: "c"} {
		require.Equal(t, expected, pipeline.FindCode(0, revision).GetArtifact())
	}
	require.NotNil(t, pipeline.FindCode(0, 1))
	require.Nil(t, pipeline.FindCode(0, 5))
	require.Nil(t, pipeline.FindCode(1, 3), "no task of the sink has had an owner")

	mustApply(t, state, SetMinRevision{sourceTask, 1, 3}, SetMinRevision{sourceTask, 1, 1})
	require.Len(t, state.ListNeededCode(pipeline), 1)
	mustApply(t, state, SetMinRevision{sourceTask, 1, 4})
	require.Empty(t, state.ListNeededCode(pipeline))
	require.Empty(t, updateCode(4, "c").RetiredCode)
}
