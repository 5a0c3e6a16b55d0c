package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/repartition"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

func TestImportMovesOnlyTimersThatAreNamedAfterAKey(t *testing.T) {
	var timers keylessTimers
	expected, actual := map[int][]string{}, map[int][]string{}
	for partition := range 4 {
		page := &furrowv1.StatePage{Timers: []*furrowv1.StateTimer{{Name: []byte("poll")}}}
		expected[partition%3] = append(expected[partition%3], "poll")
		for _, key := range []string{"north", "east", "south", "west"} {
			if task.SelectPartition(key, 4) == partition {
				page.Timers = append(page.Timers, &furrowv1.StateTimer{Name: []byte(key)})
				expected[task.SelectPartition(key, 3)] = append(expected[task.SelectPartition(key, 3)], key)
			}
		}
		require.Empty(t, timers.takeTimers(page, repartition.Move{SourcePartition: partition, SourceParallelism: 4, TargetParallelism: 3}).GetTimers())
	}
	for _, parts := range timers.dividePages() {
		for partition, page := range parts {
			for _, timer := range page.GetTimers() {
				actual[partition] = append(actual[partition], string(timer.GetName()))
			}
		}
	}
	require.Equal(t, expected, actual)
}

func TestImportWithEqualParallelismMovesNoTimer(t *testing.T) {
	var timers keylessTimers
	move := repartition.Move{SourcePartition: 1, SourceParallelism: 2, TargetParallelism: 2}
	for _, name := range []string{"north", "east", "south", "west"} {
		parts := dividePage(timers.takeTimers(&furrowv1.StatePage{Timers: []*furrowv1.StateTimer{{Name: []byte(name)}}}, move), move)
		require.Len(t, parts, 1, name)
		require.Len(t, parts[1].GetTimers(), 1, name)
	}
	require.Empty(t, timers.dividePages())
}
