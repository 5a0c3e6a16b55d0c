package daemon

import (
	"net"
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// parseAssignments parses "INTERFACE=IP ...".
func parseAssignments(text string) (assigned []interfaceAddress) {
	for field := range strings.FieldsSeq(text) {
		name, ip, _ := strings.Cut(field, "=")
		assigned = append(assigned, interfaceAddress{name, netip.MustParseAddr(ip)})
	}
	return assigned
}

func TestAdvertisedAddressFollowsItsInterface(t *testing.T) {
	tracker := newAddressTracker("10.0.0.1:7400", &net.UDPAddr{IP: net.IPv6unspecified})
	for _, step := range []struct{ assigned, expected string }{
		{"mesh=10.0.0.1", "10.0.0.1:7400"},
		{"mesh=10.0.0.2 mesh=10.0.0.1", "10.0.0.1:7400"},
		{"docker=172.17.0.1 mesh=fd00::1", "10.0.0.1:7400"},
		{"docker=172.17.0.1 mesh=fd00::1 mesh=10.0.0.3", "10.0.0.3:7400"},
		{"mesh=10.0.0.1", "10.0.0.1:7400"},
	} {
		expectsChange := tracker.address != step.expected
		require.Equal(t, expectsChange, tracker.update(parseAssignments(step.assigned)), step.assigned)
		require.Equal(t, step.expected, tracker.address, step.assigned)
	}
}

func TestHostNameForeignAddressAndBoundSocketKeepTheirAddress(t *testing.T) {
	for advertised, boundIP := range map[string]net.IP{
		"drone.local:7400": net.IPv4zero, "192.0.2.1:7400": net.IPv4zero, "10.0.0.1:7400": net.IPv4(10, 0, 0, 1),
	} {
		tracker := newAddressTracker(advertised, &net.UDPAddr{IP: boundIP})
		tracker.update(parseAssignments("mesh=10.0.0.1"))
		tracker.update(parseAssignments("mesh=10.0.0.2"))
		require.Equal(t, advertised, tracker.address)
	}
}

func TestNodeThatStartedWithoutAnAddressAdvertisesItsFirstLease(t *testing.T) {
	tracker := newAddressTracker("0.0.0.0:7400", &net.UDPAddr{IP: net.IPv6unspecified})
	require.False(t, tracker.update(parseAssignments("mesh=fd00::1")))
	require.True(t, tracker.update(parseAssignments("mesh=fd00::1 mesh=10.0.0.3")))
	require.Equal(t, "10.0.0.3:7400", tracker.address)
}

func TestDerivedAddressMovesToTheNetworkThatReachesTheCluster(t *testing.T) {
	tracker := newAddressTracker("172.17.0.1:7400", &net.UDPAddr{IP: net.IPv6unspecified})
	tracker.findRouteSource = (&Daemon{config: Config{Join: []string{"127.0.0.1:7400"}}}).findRouteSource
	require.False(t, tracker.update(parseAssignments("docker=172.17.0.1 camera=192.168.1.1")))
	require.True(t, tracker.update(parseAssignments("docker=172.17.0.1 camera=192.168.1.1 mesh=127.0.0.1")))
	require.Equal(t, "127.0.0.1:7400", tracker.address)
}
