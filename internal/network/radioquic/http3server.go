package radioquic

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/http"

	"github.com/apernet/quic-go"
	"github.com/apernet/quic-go/http3"
)

// maxHeaderBytes replaces the default of 1 MiB. quic-go allocates the announced size of each stream's headers before it
// reads them, and so before any token is checked.
const maxHeaderBytes = 8 << 10

// HTTP3Server serves HTTP/3 on one socket.
type HTTP3Server struct {
	endpoint *Endpoint
	server   *http3.Server
}

// ServeHTTP3 serves handler on socket in the background, until Close. It never closes socket. connContext, if not nil,
// returns the base context of a new connection's requests.
func ServeHTTP3(
	socket net.PacketConn, tlsConfig *tls.Config, handler http.Handler, connContext func(context.Context, *quic.Conn) context.Context,
) (*HTTP3Server, error) {
	s := &HTTP3Server{
		endpoint: NewEndpoint(socket, Options{ResetKey: deriveResetKey(tlsConfig)}),
		server:   &http3.Server{Handler: handler, MaxHeaderBytes: maxHeaderBytes, ConnContext: connContext},
	}
	if err := s.endpoint.Listen(withHTTP3Protocol(tlsConfig)); err != nil {
		return nil, err
	}
	// ServeListener returns only when the server or the socket is closed.
	go func() { _ = s.server.ServeListener(http3Listener{s.endpoint}) }()
	return s, nil
}

// Close ends all connections, notifies their clients, and waits for the handlers to return.
func (s *HTTP3Server) Close() error { return errors.Join(s.server.Close(), s.endpoint.Close()) }

// http3Listener implements http3.QUICListener.
type http3Listener struct{ *Endpoint }

func (l http3Listener) Addr() net.Addr { return l.socket.LocalAddr() }

func (l http3Listener) Accept(ctx context.Context) (*quic.Conn, error) {
	conn, err := l.Endpoint.Accept(ctx)
	if err != nil {
		return nil, err
	}
	return conn.Conn, nil
}

func withHTTP3Protocol(tlsConfig *tls.Config) *tls.Config {
	tlsConfig = tlsConfig.Clone()
	tlsConfig.NextProtos = []string{http3.NextProtoH3}
	return tlsConfig
}

// deriveResetKey returns a secret that survives restarts, or nil if the server's private key is not accessible.
func deriveResetKey(tlsConfig *tls.Config) *[32]byte {
	if len(tlsConfig.Certificates) == 0 {
		return nil
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(tlsConfig.Certificates[0].PrivateKey)
	if err != nil {
		return nil
	}
	return new(sha256.Sum256(append([]byte("furrow HTTP/3 stateless reset"), encoded...)))
}
