package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/node/status/health"
	"furrow.example/furrow/internal/node/status/query"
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

// explainDelay returns why a pipeline makes no progress, and what to do. A task that has only just begun to wait is
// still healthy.
func (in *invocation) explainDelay(pipeline string) string {
	const statusTimeout = 3 * time.Second
	ctx, cancel := context.WithTimeout(in.Context(), statusTimeout)
	defer cancel()
	status, _ := in.client.GetPipelineStatus(ctx, pipeline) // Without a status, the user gets the general advice.
	if condition := status.GetHealth(); condition.GetCause() != "" {
		return fmt.Sprintf("%s; to continue: %s", escapeCell(condition.GetCause()), condition.GetRemedy())
	}
	advice := fmt.Sprintf("see `furrow pipeline status %s`", pipeline)
	for _, task := range status.GetTasks() {
		if query.IsWaiting(taskstatus.State(task.GetState())) {
			return fmt.Sprintf("%s/%d is %s: %s; %s", task.GetStage(), task.GetPartition(), task.GetState(), escapeCell(task.GetReason()), advice)
		}
	}
	return advice
}
