package cli

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"furrow.example/furrow/internal/node/status/health"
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

// printWatermarks has a line for each window and join, about the task that is furthest behind among those with waiting messages.
func printWatermarks(command *cobra.Command, status *furrowv1.PipelineStatus) {
	slowest := map[string]*furrowv1.WatermarkStatus{}
	rankTask := func(watermark *furrowv1.WatermarkStatus) []int64 {
		return []int64{-int64(min(1, watermark.GetWaitingKeyCount())), *cmp.Or(watermark.ClosedUnixNs, new(int64(math.MinInt64)))}
	}
	addTask := func(stage string, watermark *furrowv1.WatermarkStatus) {
		if watermark != nil && (slowest[stage] == nil || slices.Compare(rankTask(watermark), rankTask(slowest[stage])) < 0) {
			slowest[stage] = watermark
		}
	}
	for _, task := range status.GetTasks() {
		addTask(task.GetStage(), task.GetWatermark())
	}
	for _, stage := range status.GetPerNodeStages() {
		for _, task := range stage.GetTasks() {
			addTask(stage.GetStage(), task.GetWatermark())
		}
	}
	for _, stage := range slices.Sorted(maps.Keys(slowest)) {
		watermark, progress := slowest[stage], "has closed nothing yet"
		if watermark.ClosedUnixNs != nil {
			progress = "is closed up to " + time.Unix(0, watermark.GetClosedUnixNs()).UTC().Format(time.RFC3339)
		}
		if held := time.Duration(watermark.GetHeldMs()) * time.Millisecond; watermark.GetHolder() != "" {
			progress += fmt.Sprintf("; held by %s, unchanged for %s", escapeControls(watermark.GetHolder()), health.FormatDuration(held))
		}
		command.Printf("Stage %s %s.\n", stage, progress)
	}
}
