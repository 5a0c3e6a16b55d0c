package detector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform"
)

// queuedNetwork reports a full cell.
type queuedNetwork struct {
	platform.Network
	channelDelay time.Duration
}

func (n queuedNetwork) MeasureChannelDelay() time.Duration { return n.channelDelay }

func TestVerdictsWaitForTheQueueOfAFullCellWithinALimit(t *testing.T) {
	t.Parallel()
	measureVerdict := func(channelDelay time.Duration) time.Duration {
		fleet := startStandbyFleet(t, 1)
		for _, detector := range fleet.detectors {
			network := queuedNetwork{detector.local.env.Network, channelDelay}
			detector.local.env.Network, detector.decider.env.Network = network, network
		}
		localVerdicts, startTime := fleet.recordLocalVerdicts(), fleet.Now()
		fleet.Disconnect(suspect)
		require.True(t, fleet.RunUntil(time.Second, func() bool { return len(*localVerdicts)+len(fleet.verdicts) > 0 }))
		return fleet.Now() - startTime
	}
	usual := measureVerdict(0)
	require.InDelta(t, usual+40*time.Millisecond, measureVerdict(40*time.Millisecond), float64(baseProbeInterval))
	require.Less(t, measureVerdict(time.Second), usual+100*time.Millisecond)
}
