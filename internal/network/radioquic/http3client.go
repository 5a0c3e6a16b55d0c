package radioquic

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/apernet/quic-go"
	"github.com/apernet/quic-go/http3"

	"furrow.example/furrow/internal/base/timescale"
	"furrow.example/furrow/internal/model/ident"
)

const (
	clientKeepAlivePeriod = 15 * time.Second
	// clientDialCount is below handshake.HedgeCount because clients dial when a node is silent, and so often dial a lost one. Each
	// attempt then sends about 10 kB.
	clientDialCount = 2
)

// HTTP3Transport is an http.RoundTripper with one connection per address and priority. Requests are full duplex.
// It never repeats a request; after a connection fails, the next request dials again.
type HTTP3Transport struct {
	endpoint  *Endpoint
	tlsConfig *tls.Config
	ctx       context.Context
	cancel    context.CancelFunc
	running   sync.WaitGroup
	// roundTripTime is a time.Duration.
	roundTripTime atomic.Int64

	mutex       sync.Mutex
	connections map[connectionKey]*clientConnection
}

type connectionKey struct {
	address  string
	priority ident.Priority
}

type clientConnection struct {
	cancel context.CancelFunc
	// dialed is closed when client or err is set.
	dialed chan struct{}
	client *http3.ClientConn
	err    error
	// tlsState and conn are set after the handshake. The transport's mutex guards them.
	tlsState *tls.ConnectionState
	conn     *Conn
}

func (c *clientConnection) hasEnded() bool {
	select {
	case <-c.dialed:
		return c.err != nil || c.client.Context().Err() != nil
	default:
		return false
	}
}

// NewHTTP3Transport returns a transport that dials from socket. It never closes socket. getTimeScale is as in Options.
func NewHTTP3Transport(socket net.PacketConn, tlsConfig *tls.Config, getTimeScale func() timescale.Scale) *HTTP3Transport {
	t := &HTTP3Transport{
		endpoint:    NewEndpoint(socket, Options{KeepAlivePeriod: clientKeepAlivePeriod, RestoresOrder: true, GetTimeScale: getTimeScale}),
		tlsConfig:   withHTTP3Protocol(tlsConfig),
		connections: map[connectionKey]*clientConnection{},
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	return t
}

// RoundTrip implements http.RoundTripper.
func (t *HTTP3Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	address := net.JoinHostPort(request.URL.Hostname(), cmp.Or(request.URL.Port(), "443"))
	connection, err := t.waitForConnection(request.Context(), connectionKey{address, getPriority(request.Header)})
	if err != nil {
		if request.Body != nil {
			_ = request.Body.Close()
		}
		return nil, err
	}
	connection.conn.delayPackets()
	if hasStreamingBody(request) {
		return connection.sendStreamingRequest(request)
	}
	return connection.client.RoundTrip(request)
}

// waitForConnection shares one dial among concurrent requests. Canceling one of them does not cancel the dial.
func (t *HTTP3Transport) waitForConnection(ctx context.Context, key connectionKey) (*clientConnection, error) {
	t.mutex.Lock()
	if t.ctx.Err() != nil {
		t.mutex.Unlock()
		return nil, net.ErrClosed
	}
	connection := t.connections[key]
	if connection == nil || connection.hasEnded() {
		connectionCtx, cancel := context.WithCancel(t.ctx)
		connection = &clientConnection{cancel: cancel, dialed: make(chan struct{})}
		t.connections[key] = connection
		t.running.Go(func() { t.runConnection(connectionCtx, key, connection) })
	}
	t.mutex.Unlock()
	select {
	case <-connection.dialed:
		return connection, connection.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (t *HTTP3Transport) runConnection(ctx context.Context, key connectionKey, connection *clientConnection) {
	hedgeInterval := t.endpoint.getTimeScale().ComputeHedgeDelay(t.GetRoundTripTime())
	conn, err := t.endpoint.Dial(ctx, slices.Repeat([]string{key.address}, clientDialCount), hedgeInterval, t.tlsConfig)
	if err != nil {
		t.removeConnection(key, connection)
		connection.err = fmt.Errorf("dial %s: %w", key.address, err)
		close(connection.dialed)
		return
	}
	conn.setPriority(key.priority)
	t.roundTripTime.Store(int64(conn.ConnectionStats().MinRTT))
	connection.client = (&http3.Transport{DisableCompression: true}).NewClientConn(conn.Conn)
	t.mutex.Lock()
	connection.tlsState, connection.conn = new(conn.ConnectionState().TLS), conn
	connection.err = t.reverifyConnection(key, connection) // ReverifyConnections may have run since the handshake.
	t.mutex.Unlock()
	close(connection.dialed)
	select {
	case <-conn.Context().Done():
	case <-ctx.Done():
		_ = conn.CloseWithError(quic.ApplicationErrorCode(http3.ErrCodeNoError), "")
	}
	t.removeConnection(key, connection)
}

func (t *HTTP3Transport) removeConnection(key connectionKey, connection *clientConnection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeConnectionLocked(key, connection)
}

func (t *HTTP3Transport) removeConnectionLocked(key connectionKey, connection *clientConnection) {
	connection.cancel()
	if t.connections[key] == connection {
		delete(t.connections, key)
	}
}

// CloseConnection fails all requests in progress to address (HOST:PORT). The next request dials again.
func (t *HTTP3Transport) CloseConnection(address string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for priority := range ident.PriorityCount {
		if key := (connectionKey{address, priority}); t.connections[key] != nil {
			t.removeConnectionLocked(key, t.connections[key])
		}
	}
}

// GetRoundTripTime returns that of the latest handshake, or 0 before the first.
func (t *HTTP3Transport) GetRoundTripTime() time.Duration {
	return time.Duration(t.roundTripTime.Load())
}

// CountReceivedBytes returns the size of all packets that one connection has received, in order or not.
func (t *HTTP3Transport) CountReceivedBytes(address string, priority ident.Priority) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if connection := t.connections[connectionKey{address, priority}]; connection != nil && connection.conn != nil {
		return connection.conn.ConnectionStats().BytesReceived
	}
	return 0
}

// ReverifyConnections closes the connections that VerifyConnection of the TLS configuration no longer accepts.
func (t *HTTP3Transport) ReverifyConnections() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for key, connection := range t.connections {
		_ = t.reverifyConnection(key, connection)
	}
}

// reverifyConnection needs the mutex.
func (t *HTTP3Transport) reverifyConnection(key connectionKey, connection *clientConnection) error {
	if t.tlsConfig.VerifyConnection == nil || connection.tlsState == nil {
		return nil
	}
	err := t.tlsConfig.VerifyConnection(*connection.tlsState)
	if err != nil {
		t.removeConnectionLocked(key, connection)
	}
	return err
}

// Close ends all connections and notifies their servers.
func (t *HTTP3Transport) Close() error {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	t.running.Wait()
	return t.endpoint.Close()
}
