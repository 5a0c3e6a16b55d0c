package cli

import (
	"time"

	"github.com/spf13/cobra"

	"furrow.example/furrow/internal/node/status/health"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// formatLag takes nil for an unknown lag. The result has no space, so that it is one column for awk.
func formatLag(lagMs *uint64) string {
	if lagMs == nil {
		return "-"
	}
	return (time.Duration(*lagMs) * time.Millisecond).Round(time.Second).String()
}

// printHealth prints the cause and the remedy of a pipeline that needs attention, and nothing for any other.
func printHealth(command *cobra.Command, pipeline string, condition *furrowv1.Health) {
	if condition == nil || !health.NeedsAttention(condition) {
		return
	}
	command.Printf("\n%s is %s", pipeline, condition.GetState())
	if condition.GetLagMs() >= uint64(time.Second.Milliseconds()) {
		command.Printf(" (lag %s)", formatLag(condition.LagMs))
	}
	command.Printf("\n  cause:   %s\n  remedy:  %s\n", escapeCell(condition.GetCause()), escapeCell(condition.GetRemedy()))
}
