package controlstate

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
)

func TestConsumerDeletionsCoverOnlyEarlierCursorsAndAreBounded(t *testing.T) {
	t.Parallel()
	state, task := NewState(), ident.NewTaskID(1, 0, 0)
	require.NoError(t, applyOperation(state, CreatePipeline{1, newSpec("p", 2)}))
	record := func(consumer string, index uint64) *Pipeline {
		require.NoError(t, applyOperation(state, RecordConsumerDeletion{ID: 1, Consumer: consumer, LogIndexes: map[ident.TaskID]uint64{task: index}}))
		pipeline, _ := copyState(t, state).Pipeline(1)
		return pipeline
	}
	record("reader", 9)
	pipeline := record("reader", 5) // A late copy of an earlier deletion.
	require.True(t, pipeline.IsCursorDeleted(0, "reader", false, task, 8))
	require.False(t, pipeline.IsCursorDeleted(0, "reader", false, task, 9))
	require.False(t, pipeline.IsCursorDeleted(0, "reader", true, task, 8))
	require.False(t, pipeline.IsCursorDeleted(1, "reader", false, task, 8), "a forced recovery may have lowered the log's indexes")

	for index := range maxConsumerDeletionCount {
		require.True(t, pipeline.IsCursorDeleted(0, "reader", false, task, 8))
		pipeline = record(fmt.Sprint("other", index), 1)
	}
	require.Len(t, pipeline.ConsumerDeletions, maxConsumerDeletionCount)
	require.False(t, pipeline.IsCursorDeleted(0, "reader", false, task, 8))
}
