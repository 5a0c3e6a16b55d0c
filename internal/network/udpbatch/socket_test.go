package udpbatch

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform/eventloop"
)

// openSocket returns a plainSocket if isPlain is set, as a system other than Linux does.
func openSocket(t *testing.T, address string, isPlain bool) (socket Socket, port uint16) {
	t.Helper()
	conn, err := net.ListenPacket("udp", address)
	if err != nil {
		t.Skipf("this host cannot listen on %s: %v", address, err)
	}
	if port = ConvertAddress(conn.LocalAddr()).Port(); isPlain {
		conn = struct{ net.PacketConn }{conn}
	}
	socket, err = Adapt(conn)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, socket.Close()) })
	return socket, port
}

// readPackets runs an event loop until socket has received count packets, and returns each with its source.
func readPackets(t *testing.T, socket Socket, count int) (received []string) {
	loop, err := eventloop.Open(time.Now)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, loop.Close()) })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, socket.StartReading(loop, func(packets []Packet) {
		for _, packet := range packets {
			if received = append(received, fmt.Sprintf("%s from %s", packet.Data, packet.Source)); len(received) == count {
				cancel()
			}
		}
	}))
	loop.Run(ctx)
	return received
}

func TestSegmentsArriveWithTheirSource(t *testing.T) {
	for name, test := range map[string]struct{ listenAddress, ip string }{
		"IPv4":       {"127.0.0.1:0", "127.0.0.1"},
		"IPv6":       {"[::1]:0", "::1"},
		"dual stack": {":0", "127.0.0.1"},
	} {
		for _, isPlain := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " plain ", isPlain), func(t *testing.T) {
				ip := netip.MustParseAddr(test.ip)
				sender, senderPort := openSocket(t, test.listenAddress, isPlain)
				receiver, receiverPort := openSocket(t, test.listenAddress, isPlain)
				require.NoError(t, sender.WriteSegments([]byte("aaabbbc"), 3, netip.AddrPortFrom(ip, receiverPort)))
				suffix := " from " + netip.AddrPortFrom(ip, senderPort).String()
				require.Equal(t, []string{"aaa" + suffix, "bbb" + suffix, "c" + suffix}, readPackets(t, receiver, 3))
			})
		}
	}
}

func TestBacklogBeyondOneEventIsReadWithoutAFurtherPacket(t *testing.T) {
	const packetCount = 300
	sender, _ := openSocket(t, "127.0.0.1:0", false)
	receiver, port := openSocket(t, "127.0.0.1:0", false)
	for range packetCount {
		require.NoError(t, sender.WriteSegments([]byte("a"), 1, netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), port)))
	}
	require.Len(t, readPackets(t, receiver, packetCount), packetCount)
}
