package cli

import (
	"maps"
	"slices"

	"github.com/spf13/cobra"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// printExpiredCounts has a line for each stage that has skipped a message.
func printExpiredCounts(command *cobra.Command, status *furrowv1.PipelineStatus) {
	counts := map[string]uint64{}
	for _, task := range status.GetTasks() {
		counts[task.GetStage()] += task.GetExpiredCount()
	}
	for _, stage := range status.GetPerNodeStages() {
		counts[stage.GetStage()] += stage.GetExpiredCount()
	}
	for _, stage := range slices.Sorted(maps.Keys(counts)) {
		if counts[stage] > 0 {
			command.Printf("Stage %s has skipped %d messages that were older than its ttl.\n", stage, counts[stage])
		}
	}
}
