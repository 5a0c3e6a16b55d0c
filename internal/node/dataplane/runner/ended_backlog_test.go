package runner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEndedTaskReportsNoBacklogAfterAFailover(t *testing.T) {
	t.Parallel()
	f := startChain(t, 1, "handler: number")
	chain := formatChain("handler: number")
	f.updatePipeline(chain + "\n- {name: removed, inputs: [source], handler: number}")
	f.World.RunFor(5 * time.Second)
	removed := f.findTask("removed")
	f.publish(12, 0)
	f.requireResults()
	f.updatePipeline(chain)
	f.World.RunFor(5 * time.Second)
	f.getOwner(removed).Crash()
	f.World.RunFor(30 * time.Second)
	status := f.GetTaskStatus(removed)
	require.True(t, status.HasCounts)
	require.Zero(t, status.BacklogCount)
}
