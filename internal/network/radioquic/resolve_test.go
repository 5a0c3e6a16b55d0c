package radioquic

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/network/pki"
	"furrow.example/furrow/internal/testing/testbed/radio"
	"furrow.example/furrow/internal/testing/virtualtime"
)

func TestEveryAddressOfAHostNameIsDialed(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		authority, err := pki.GenerateAuthority()
		require.NoError(t, err)
		credentials, err := authority.IssueCredentials("mast")
		require.NoError(t, err)
		var network radio.MemoryNetwork
		server, err := ServeHTTP3(network.Listen(netip.MustParseAddrPort("127.0.0.3:7401")), credentials.APIServerTLS(), http.NotFoundHandler(), nil)
		require.NoError(t, err)
		defer server.Close()
		endpoint := NewEndpoint(network.Listen(netip.MustParseAddrPort("127.0.0.1:1")), Options{})
		defer endpoint.Close()
		endpoint.lookupHost = func(_ context.Context, host string) ([]net.IPAddr, error) {
			if host == "masts" {
				return []net.IPAddr{{IP: net.IPv4(127, 0, 0, 2)}, {IP: net.IPv4(127, 0, 0, 3)}}, nil
			}
			return []net.IPAddr{{IP: net.ParseIP(host)}}, nil
		}
		conn, err := endpoint.Dial(t.Context(), []string{"masts:7401"}, HedgeInterval, withHTTP3Protocol(authority.Trust().APIClientTLS()))
		require.NoError(t, err)
		require.Equal(t, "127.0.0.3:7401", conn.RemoteAddr().String())
	})
}
