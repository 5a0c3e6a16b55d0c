package client

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/repartition"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

func TestImportMovesTimersWithoutAKeyAsARescaleDoes(t *testing.T) {
	for _, name := range []string{"north", "east", "south", "west"} {
		page := &furrowv1.StatePage{Timers: []*furrowv1.StateTimer{{Name: []byte(name)}}}
		for parallelism, expected := range map[int]int{2: 1, 3: task.SelectPartition(name, 3)} {
			parts := dividePage(page, repartition.Move{SourcePartition: 1, SourceParallelism: 2, TargetParallelism: parallelism})
			require.Equal(t, []int{expected}, slices.Collect(maps.Keys(parts)), name)
		}
	}
}
