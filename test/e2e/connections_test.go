package e2e

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/apernet/quic-go"
	"github.com/apernet/quic-go/http3"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
	"furrow.example/furrow/internal/network/pki"
)

func TestNodeClosesConnectionsWithoutAToken(t *testing.T) {
	t.Parallel()
	const tcpLimit, quicLimit, excessCount = 512, 128, 8
	c := startCluster(t, 1)
	config, err := client.LoadConfig(c.getPath("client.yaml"))
	require.NoError(t, err)
	trust, err := pki.ParseTrust([]byte(config.Authority))
	require.NoError(t, err)
	buildTLSConfig := func(protocol string) *tls.Config {
		tlsConfig := trust.APIClientTLS()
		tlsConfig.NextProtos = []string{protocol}
		return tlsConfig
	}

	dialQUIC := func() *quic.Conn {
		conn, err := quic.DialAddr(t.Context(), c.nodes[0].APIAddress, buildTLSConfig("h3"), &quic.Config{KeepAlivePeriod: time.Second})
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.CloseWithError(0, "") })
		return conn
	}

	// These two connections are the oldest, and never reconnect.
	tcpClient, err := c.newHTTPClient().Transport.(*http.Transport).NewClientConn(t.Context(), "https", c.nodes[0].APIAddress)
	require.NoError(t, err)
	defer tcpClient.Close()
	requireAnswer := func(connection http.RoundTripper) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+c.nodes[0].APIAddress+"/metrics", nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+config.Token)
		response, err := connection.RoundTrip(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode)
	}
	quicClient := (&http3.Transport{}).NewClientConn(dialQUIC())
	requireAnswer(tcpClient)
	requireAnswer(quicClient)

	var closedTCPCount, closedQUICCount atomic.Int32
	for range tcpLimit + excessCount {
		conn, err := (&tls.Dialer{Config: buildTLSConfig("h2")}).DialContext(t.Context(), "tcp", c.nodes[0].APIAddress)
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		const prefaceAndSettings = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + "\x00\x00\x00\x04\x00\x00\x00\x00\x00"
		_, err = io.WriteString(conn, prefaceAndSettings)
		require.NoError(t, err)
		go func() {
			_, _ = io.Copy(io.Discard, conn)
			closedTCPCount.Add(1)
		}()
	}
	for range quicLimit + excessCount {
		context.AfterFunc(dialQUIC().Context(), func() { closedQUICCount.Add(1) })
	}
	c.waitUntil("the excess connections are closed", func() bool { return min(closedTCPCount.Load(), closedQUICCount.Load()) >= excessCount })

	requireAnswer(tcpClient)
	requireAnswer(quicClient)
	c.runCommand("", "pipeline", "list")
	c.postJSON(config.Token, "ListPipelines", "{}", http.StatusOK)
}

func TestNodeBoundsTheStreamsOfConnectionsWithoutAToken(t *testing.T) {
	t.Parallel()
	const connectionCount, waitingLimit, streamCount = 24, 16, 1000
	c := startCluster(t, 1)
	config, err := client.LoadConfig(c.getPath("client.yaml"))
	require.NoError(t, err)
	trust, err := pki.ParseTrust([]byte(config.Authority))
	require.NoError(t, err)
	tlsConfig := trust.APIClientTLS()
	tlsConfig.NextProtos = []string{http3.NextProtoH3}
	var closedCount atomic.Int32
	for range connectionCount {
		conn, err := quic.DialAddr(t.Context(), c.nodes[0].APIAddress, tlsConfig, &quic.Config{KeepAlivePeriod: time.Second})
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.CloseWithError(0, "") })
		context.AfterFunc(conn.Context(), func() { closedCount.Add(1) })
		var last *quic.Stream
		for range streamCount {
			last, err = conn.OpenStream()
			require.NoError(t, err)
		}
		require.NoError(t, last.Close()) // One frame opens all lower streams.
	}
	c.waitUntil("the excess connections are closed", func() bool {
		require.Less(t, c.sumMetric(config.Token, "go_goroutines"), float64(streamCount))
		return closedCount.Load() >= connectionCount-waitingLimit
	})
	c.runCommand("", "pipeline", "list")
}
