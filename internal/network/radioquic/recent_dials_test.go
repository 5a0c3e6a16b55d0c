package radioquic

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/apernet/quic-go"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/testbed/radio"
	"furrow.example/furrow/internal/testing/virtualtime"
)

func TestFullEndpointAdmitsOnlyPeersThatItDialsItself(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		var network radio.MemoryNetwork
		socket := network.Listen(netip.MustParseAddrPort("127.0.0.1:1"))
		defer socket.Close()
		endpoint := NewEndpoint(socket, Options{})
		defer endpoint.Close()
		_, err := endpoint.Dial(t.Context(), []string{"127.0.0.1:2"}, HedgeInterval, &tls.Config{ServerName: "absent"})
		require.Error(t, err)

		isAdmitted := func(port int, isVerified bool) bool {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			_, err := endpoint.admitHandshake(ctx, &quic.ClientInfo{RemoteAddr: &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port}, AddrVerified: isVerified})
			return err == nil
		}
		endpoint.pendingHandshakeCount.Store(maxPendingHandshakes)
		require.False(t, isAdmitted(3, true))
		require.False(t, isAdmitted(2, false))
		require.True(t, isAdmitted(2, true))
		time.Sleep(dialMemory)
		require.False(t, isAdmitted(2, true))
	})
}
