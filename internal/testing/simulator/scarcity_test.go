package simulator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

func TestIdleNodeSendsFewMessagesOnARadioWithLongFades(t *testing.T) {
	t.Parallel()
	const nodeCount, duration = 30, 20 * time.Second
	c := startChain(t, 1, nodeCount)
	require.NoError(t, c.Execute(c.DrawActiveNode(), controlstate.SetFadeTimeout{Timeout: 2300 * time.Millisecond}))
	c.World.RunFor(15 * time.Second)
	startCount := c.World.Traffic().MessageCount
	c.World.RunFor(duration)
	rate := float64(c.World.Traffic().MessageCount-startCount) / nodeCount / duration.Seconds()
	t.Logf("%.1f messages per node and second", rate)
	require.Less(t, rate, 15.0)
}
