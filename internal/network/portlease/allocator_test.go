package portlease

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClustersSkipThePortsOfEachOthersStoppedNodes(t *testing.T) {
	first := NewAllocator(netip.MustParseAddr("127.0.0.1"), 0)
	second := NewAllocator(first.host, first.nextPort)
	firstAddresses, err := first.ReserveAddresses()
	require.NoError(t, err)
	secondAddresses, err := second.ReserveAddresses()
	require.NoError(t, err)
	require.Greater(t, secondAddresses.Peer.Port(), firstAddresses.API.Port())
	require.NoError(t, first.Close())
	require.NoError(t, second.Close())
}
