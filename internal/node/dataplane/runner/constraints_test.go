package runner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/taskstatus"
)

func TestOwnerWithoutTheLabelsOfAnUpdateRunsNoStep(t *testing.T) {
	t.Parallel()
	for _, settings := range []string{"handler: number", "handler: number, config: {version: 2}"} {
		f := startChain(t, 1, "handler: number")
		f.publish(5, 0)
		f.requireResults()
		f.updateChain(1, settings+", constraints: {name: n10}")
		f.World.RunFor(2 * time.Second)
		f.publish(5, 0)
		f.World.RunFor(10 * time.Second)
		require.Len(t, f.consumer.Results, 5, settings)
		require.Contains(t, f.waitForState(f.middle, taskstatus.Unplaced).Reason, "name=n10")

		f.AddNode()
		f.requireResults()
	}
}
