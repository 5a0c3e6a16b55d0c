package runner_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/placement"
)

func TestEndedTaskNeedsNoResourcesAndNoCode(t *testing.T) {
	t.Parallel()
	f := startChainWithoutConsumer(t, 1, "handler: identity")
	chain := formatChain("handler: identity")
	f.updatePipeline(chain + "\n- {name: last, inputs: [sink], handler: number, resources: {cpu: 0.5}, standby: true, config: {state_bytes: 200000}}")
	f.World.RunFor(3 * time.Second)
	f.sink = f.findTask("last")
	f.publish(5, 0)
	f.World.RunFor(3 * time.Second)
	f.updatePipeline(chain)
	f.waitUntil("the reservation ends", func() bool {
		return !placement.ReservesCapacity(placement.FindStage(f.DrawActiveNode().Control.State(), f.sink))
	})

	f.launchError = errors.New("the node lacks the hardware")
	f.failOver(f.sink)
	require.Empty(t, f.GetTaskStatus(f.sink).Reason)
	f.startConsumer()
	f.requireResults()
}
