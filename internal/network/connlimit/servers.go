package connlimit

import (
	"context"
	"net"
	"net/http"
	"sync"

	"github.com/apernet/quic-go"
	"github.com/apernet/quic-go/http3"
)

// AddQUICConnection is AddConnection in the form of http3.Server.ConnContext.
func (l *Limiter) AddQUICConnection(ctx context.Context, conn *quic.Conn) context.Context {
	return l.AddConnection(ctx, conn.RemoteAddr(), func() {
		_ = conn.CloseWithError(quic.ApplicationErrorCode(http3.ErrCodeExcessiveLoad), "connection has presented no valid token")
	})
}

// ConfigureServer makes server add its connections to l.
func (l *Limiter) ConfigureServer(server *http.Server) {
	var cancelByConn sync.Map
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		ctx, cancel := context.WithCancel(ctx)
		cancelByConn.Store(conn, cancel)
		return l.AddConnection(ctx, conn.RemoteAddr(), func() { _ = conn.Close() })
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateClosed || state == http.StateHijacked {
			if cancel, found := cancelByConn.LoadAndDelete(conn); found {
				cancel.(context.CancelFunc)()
			}
		}
	}
}
