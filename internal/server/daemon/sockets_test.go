package daemon

import (
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPortZeroSkipsAPortThatIsInUseForUDP(t *testing.T) {
	var udpAddresses []string
	listener, _, err := listenTCPAndUDP("127.0.0.1:0", func(address string) (net.PacketConn, error) {
		if udpAddresses = append(udpAddresses, address); len(udpAddresses) == 1 {
			return nil, syscall.EADDRINUSE
		}
		return &net.UDPConn{}, nil
	})
	require.NoError(t, err)
	defer listener.Close()
	require.Equal(t, []string{listener.Addr().String()}, udpAddresses[1:])
}
