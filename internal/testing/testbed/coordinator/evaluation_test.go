package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/testing/testbed/scenario"
)

func TestStuckTimeoutGrowsWithTheLargestMessage(t *testing.T) {
	t.Parallel()
	e := &evaluation{session: &session{scenario: &scenario.Scenario{}}}
	e.scenario.Network.NodeBandwidth = new(scenario.Bandwidth(20e6))

	e.recordMessageSizes(&checker.Published{Message: checker.Message{Size: 1 << 10}})
	require.Equal(t, 30*time.Second, e.computeStuckTimeout().Round(time.Second))
	e.recordMessageSizes(&checker.Published{Message: checker.Message{Size: 4 << 20}})
	require.Equal(t, 70*time.Second, e.computeStuckTimeout().Round(time.Second))
	e.recordMessageSizes(&checker.Stepped{Outputs: []checker.Message{{Size: 16 << 20}, {Size: 200}}})
	require.Equal(t, 191*time.Second, e.computeStuckTimeout().Round(time.Second))

	e.scenario.Network.NodeBandwidth = nil
	require.Equal(t, 30*time.Second, e.computeStuckTimeout())
}
