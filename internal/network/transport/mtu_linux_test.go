package transport

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/testing/testbed/radio"
)

func TestPathWithASmallMTUCarriesFullPackets(t *testing.T) {
	cluster := newTestCluster(t, radio.Conditions{})
	cluster.listen = func(*radio.Radio, uint16) net.PacketConn {
		socket, err := net.ListenUDP("udp6", &net.UDPAddr{IP: net.IPv6loopback})
		if err != nil {
			t.Skip("only an IPv6 socket can set its own MTU:", err)
		}
		rawConn, err := socket.SyscallConn()
		require.NoError(t, err)
		require.NoError(t, rawConn.Control(func(descriptor uintptr) {
			require.NoError(t, unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IPV6, unix.IPV6_MTU, 1280))
		}))
		return socket
	}
	a, b := cluster.startPair()
	a.deliverMessage(t, b, platform.ClassUrgent, 4096)
	a.deliverMessage(t, b, platform.ClassData, 4<<20)
}
