package detector

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/detector/fleettest"
)

func TestRestartedVoterAwaitsNodesWhileOthersRejoin(t *testing.T) {
	t.Parallel()
	fleet := startFleet(t, 1, 30, 9, fleettest.FieldRadio)
	hosts := fleet.Hosts()
	for _, host := range append(hosts[:1:1], hosts[9:29]...) {
		host.Crash()
		host.Start()
		fleet.RunFor(rejoinWindow / 4)
	}
	voter, awaited := fleet.detectors[fleettest.FormatName(0)], fleettest.FormatName(29)
	require.True(t, voter.IsAwaitingRejoin(awaited))
	require.False(t, voter.IsAwaitingRejoin(fleettest.FormatName(28)))

	fleet.RunFor(rejoinWindow)
	require.False(t, voter.IsAwaitingRejoin(awaited))
}
