package udpbatch

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"
)

func openSocket(t *testing.T, address string) (net.PacketConn, Socket) {
	t.Helper()
	conn, err := net.ListenPacket("udp", address)
	if err != nil {
		t.Skipf("this host cannot listen on %s: %v", address, err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetReadDeadline(time.Now().Add(time.Minute))
	return conn, Adapt(conn)
}

func TestSegmentsArriveWithTheirSource(t *testing.T) {
	for name, test := range map[string]struct{ listenAddress, ip string }{
		"IPv4":       {"127.0.0.1:0", "127.0.0.1"},
		"IPv6":       {"[::1]:0", "::1"},
		"dual stack": {":0", "127.0.0.1"},
	} {
		t.Run(name, func(t *testing.T) {
			senderConn, sender := openSocket(t, test.listenAddress)
			receiverConn, receiver := openSocket(t, test.listenAddress)
			getAddress := func(conn net.PacketConn) netip.AddrPort {
				return netip.AddrPortFrom(netip.MustParseAddr(test.ip), ConvertAddress(conn.LocalAddr()).Port())
			}
			if err := sender.WriteSegments([]byte("aaabbbc"), 3, getAddress(receiverConn)); err != nil {
				t.Fatal(err)
			}
			expected := []string{"aaa", "bbb", "c"}
			var received []string
			for len(received) < len(expected) {
				packets, err := receiver.ReadPackets()
				if err != nil {
					t.Fatal(err)
				}
				for _, packet := range packets {
					if received = append(received, string(packet.Data)); packet.Source != getAddress(senderConn) {
						t.Errorf("Source is %v, expected %v", packet.Source, getAddress(senderConn))
					}
				}
			}
			if !slices.Equal(received, expected) {
				t.Errorf("received %q, expected %q", received, expected)
			}
		})
	}
}

func TestReadEndsAtDeadlineAndAfterClose(t *testing.T) {
	conn, socket := openSocket(t, "127.0.0.1:0")
	_ = conn.SetReadDeadline(time.Now().Add(10 * time.Millisecond))
	if _, err := socket.ReadPackets(); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("ReadPackets returned %v, expected %v", err, os.ErrDeadlineExceeded)
	}
	_ = conn.Close()
	if _, err := socket.ReadPackets(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("ReadPackets returned %v, expected %v", err, net.ErrClosed)
	}
}
