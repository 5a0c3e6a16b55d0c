package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"net/netip"

	"furrow.example/furrow/internal/network/pki"
	"furrow.example/furrow/internal/testing/testbed/radio"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// Each exclusion is shorter than the other node's silence timeout, so it alone would let the stream alternate between them.
func TestStreamTriesEachAddressOfARouteOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, err := pki.GenerateAuthority()
		require.NoError(t, err)
		var network radio.MemoryNetwork
		socket := network.Listen(netip.MustParseAddrPort("127.0.0.1:1"))
		defer socket.Close()
		c, err := New(Config{Addresses: []string{"127.0.0.1:2"}, Authority: string(authority.Trust().Encode()), PacketConn: socket})
		require.NoError(t, err)
		defer c.Close()

		var attempted []string
		route := &furrowv1.Route{PreferredAddress: "127.0.0.1:3", FallbackAddress: "127.0.0.1:4"}
		supervisor := streamSupervisor{client: c, route: route, onRetry: func(error) {}, runAttempt: func(attempt *streamAttempt) error {
			attempted = append(attempted, attempt.endpoint.address)
			<-attempt.ctx.Done()
			return attempt.ctx.Err()
		}}
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		require.Error(t, supervisor.run(ctx))
		require.Equal(t, []string{route.GetPreferredAddress(), route.GetFallbackAddress()}, attempted)
	})
}
