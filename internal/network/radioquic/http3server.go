package radioquic

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"sync"

	"github.com/apernet/quic-go"
	"github.com/apernet/quic-go/http3"

	"furrow.example/furrow/internal/base/timescale"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/network/connlimit"
)

// maxHeaderBytes replaces the default of 1 MiB. quic-go allocates the announced size of each stream's headers before it
// reads them, and so before any token is checked.
const maxHeaderBytes = 8 << 10

// HTTP3Server serves HTTP/3 on one socket.
type HTTP3Server struct {
	endpoint    *Endpoint
	handler     http.Handler
	connContext func(context.Context, *quic.Conn) context.Context
	cancel      context.CancelFunc
	running     sync.WaitGroup
}

// ServerOptions configure an HTTP3Server.
type ServerOptions struct {
	// ConnContext, if not nil, returns the base context of a new connection's requests.
	ConnContext func(context.Context, *quic.Conn) context.Context
	// GetTimeScale is as in Options.
	GetTimeScale func() timescale.Scale
}

// ServeHTTP3 serves handler on socket in the background, until Close. It never closes socket. options may be nil.
func ServeHTTP3(socket net.PacketConn, tlsConfig *tls.Config, handler http.Handler, options *ServerOptions) (*HTTP3Server, error) {
	options = cmp.Or(options, &ServerOptions{})
	s := &HTTP3Server{
		endpoint:    NewEndpoint(socket, Options{ResetKey: deriveResetKey(tlsConfig), RestoresOrder: true, GetTimeScale: options.GetTimeScale}),
		handler:     handler,
		connContext: options.ConnContext,
	}
	if err := s.endpoint.Listen(withHTTP3Protocol(tlsConfig)); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.cancel = cancel
	s.running.Go(func() {
		for conn, err := s.endpoint.Accept(ctx); err == nil; conn, err = s.endpoint.Accept(ctx) {
			s.running.Go(func() { s.serveConnection(ctx, conn) })
		}
	})
	return s, nil
}

// serveConnection replaces the loop of http3.Server, which starts a goroutine for every stream at once.
func (s *HTTP3Server) serveConnection(serverCtx context.Context, conn *Conn) {
	closeConnection := func() { _ = conn.CloseWithError(quic.ApplicationErrorCode(http3.ErrCodeNoError), "") }
	defer closeConnection()
	defer context.AfterFunc(serverCtx, closeConnection)()
	ctx := conn.Context()
	if s.connContext != nil {
		ctx = s.connContext(ctx, conn.Conn)
	}
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if priority := getPriority(request.Header); priority != ident.PriorityNormal {
			conn.setPriority(priority)
		}
		s.handler.ServeHTTP(coalescingResponseWriter{writer, conn}, request)
		conn.delayPackets() // The end of the stream follows, and all of a small response.
	})
	server := &http3.Server{Handler: handler, MaxHeaderBytes: maxHeaderBytes, ConnContext: func(context.Context, *quic.Conn) context.Context { return ctx }}
	httpConn, err := server.NewRawServerConn(conn.Conn)
	if err != nil {
		return
	}
	s.running.Go(func() {
		for {
			stream, err := conn.AcceptUniStream(ctx)
			if err != nil {
				return
			}
			go httpConn.HandleUnidirectionalStream(stream)
		}
	})
	for {
		stream, err := conn.AcceptStream(ctx)
		if err != nil {
			return
		}
		release := connlimit.AdmitStream(ctx)
		if release == nil {
			return
		}
		s.running.Go(func() {
			defer release()
			httpConn.HandleRequestStream(stream)
		})
	}
}

// Close ends all connections, notifies their clients, and waits for the handlers to return.
func (s *HTTP3Server) Close() error {
	s.cancel()
	s.running.Wait()
	return s.endpoint.Close()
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
