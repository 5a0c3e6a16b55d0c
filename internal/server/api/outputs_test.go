package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func TestCursorMayNameAResultOfARecoveredGeneration(t *testing.T) {
	pipeline := &controlstate.Pipeline{ID: 1, Spec: &furrowv1.PipelineSpec{Stages: []*furrowv1.StageSpec{{Name: "sink", Parallelism: 1}}}}
	for suffix, isValid := range map[string]bool{"7": true, "7-r262150": true, "8-r262150": false, "7-r": false, "7-r5": false} {
		cursor := &furrowv1.Cursor{Stage: "sink", Sequence: 7, ResultId: ident.NewTaskID(pipeline.ID, 0, 0).String() + "/results/" + suffix}
		_, err := findCursorTask(pipeline, cursor, false)
		require.Equal(t, isValid, err == nil, "result_id %q: %v", cursor.GetResultId(), err)
	}
}

func TestResultIDBoundsTheEpochOfACursor(t *testing.T) {
	recoveredEpoch := controlstate.GetFirstEpoch(262150)
	for _, test := range []struct {
		id                           string
		receivedEpoch, expectedEpoch uint64
	}{
		{"", recoveredEpoch, recoveredEpoch},
		{"1.0.0/results/7", 100, 100},
		{"1.0.0/results/7", 0, controlstate.MaxUntaggedEpoch},
		{"1.0.0/results/7", recoveredEpoch, controlstate.MaxUntaggedEpoch},
		{"1.0.0/results/7-r262150", 0, recoveredEpoch},
	} {
		require.Equal(t, test.expectedEpoch, findResultEpoch(&furrowv1.Cursor{ResultId: test.id, ReceivedEpoch: test.receivedEpoch}), "%+v", test)
	}
}
