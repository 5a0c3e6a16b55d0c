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

func TestInitialAddressIsLinkLocalOnlyWithoutARoutableOne(t *testing.T) {
	require.True(t, canAdvertise(netip.MustParseAddr("169.254.7.1")))
	require.False(t, canAdvertise(netip.MustParseAddr("fe80::1")))
	for _, test := range []struct{ assigned, join, expected string }{
		{"mesh=169.254.7.1", "", "169.254.7.1"},
		{"mesh=169.254.7.1 mesh=fd00::1", "", "169.254.7.1"},
		{"camera=169.254.7.1 mesh=10.0.0.1", "", "10.0.0.1"},
		{"camera=169.254.7.1 mesh=169.254.8.1", "169.254.8.2:7400", "169.254.7.1"},
		{"camera=169.254.7.1 mesh=169.254.8.1", "", ""},
		{"mesh=fd00::1", "", ""},
		{"", "10.0.0.2:7400", "0.0.0.0"},
		{"", "[fe80::2%mesh]:7400", ""},
	} {
		config := Config{Join: strings.Fields(test.join)}
		config.System.listAddresses = func() ([]interfaceAddress, error) { return parseAssignments(test.assigned), nil }
		host, err := config.findOnlyInterfaceAddress()
		if require.Equal(t, test.expected, host, test); test.expected == "" {
			require.ErrorContains(t, err, "set --advertise")
		}
	}
}

func TestDerivedAddressFollowsLinkLocalAndIPv6Networks(t *testing.T) {
	tracker, source := newAddressTracker("0.0.0.0:7400", &net.UDPAddr{IP: net.IPv6unspecified}), netip.Addr{}
	tracker.findRouteSource = func() netip.Addr { return source }
	for _, step := range []struct{ assigned, source, expected string }{
		{"mesh=169.254.7.1", "", "169.254.7.1:7400"},
		{"docker=172.17.0.1 mesh=169.254.7.1", "169.254.7.1", "169.254.7.1:7400"},
		{"mesh=169.254.7.1 wired=10.0.1.1", "", "10.0.1.1:7400"},
		{"mesh=169.254.7.1 wired=10.0.1.1", "169.254.7.1", "169.254.7.1:7400"},
		{"mesh=169.254.7.1 mesh=10.0.0.1", "", "10.0.0.1:7400"},
		{"mesh=169.254.7.1", "", "169.254.7.1:7400"},
		{"mesh=169.254.7.1 mesh=10.0.0.1", "169.254.7.1", "169.254.7.1:7400"},
		{"mesh=fd00::1", "fd00::1", "[fd00::1]:7400"},
	} {
		source, _ = netip.ParseAddr(step.source)
		tracker.update(parseAssignments(step.assigned))
		require.Equal(t, step.expected, tracker.address, step)
	}
}

func TestConfiguredLinkLocalAddressIsKeptBesideALease(t *testing.T) {
	tracker := newAddressTracker("169.254.7.1:7400", &net.UDPAddr{IP: net.IPv6unspecified})
	tracker.isLinkLocalChosen = true
	require.False(t, tracker.update(parseAssignments("mesh=10.0.0.1 mesh=169.254.7.1")))
}

func TestUnreachableAdvertisedAddressIsRefused(t *testing.T) {
	for _, address := range []string{":7400", "[::]:7400", "224.0.0.1:7400", "255.255.255.255:7400", "10.0.0.1:0", "10.0.0.1:"} {
		config := Config{DataDirectory: "data", CredentialsPath: "n0.pem", Advertise: address}
		require.ErrorContains(t, config.applyDefaults(), "advertised address", address)
	}
}
