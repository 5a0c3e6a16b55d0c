package daemon

import (
	"errors"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"syscall"
	"time"

	"furrow.example/furrow/internal/network/connlimit"
	"furrow.example/furrow/internal/network/radioquic"
	"furrow.example/furrow/internal/server/api"
	"furrow.example/furrow/internal/server/metrics"
)

const (
	readHeaderTimeout = 30 * time.Second
	idleTimeout       = 2 * time.Minute
	// maxHeaderBytes allows for the cookies that a browser has from other services on the host.
	maxHeaderBytes = 32 << 10

	// A client presents its token one round trip after it connects. The TCP limit includes handshakes in progress.
	authenticationTimeout       = 30 * time.Second
	maxUnauthenticatedTCPCount  = 512
	maxUnauthenticatedQUICCount = 128
)

type sockets struct {
	node   net.PacketConn
	apiTCP net.Listener
	apiUDP net.PacketConn
}

func (d *Daemon) openSockets() (err error) {
	if d.sockets.node, err = d.config.System.ListenPacket(d.config.Listen); err != nil {
		return err
	}
	d.resources = append(d.resources, d.sockets.node)
	if d.sockets.apiTCP, d.sockets.apiUDP, err = listenTCPAndUDP(d.config.API, d.config.System.ListenPacket); err != nil {
		return err
	}
	d.resources = append(d.resources, d.sockets.apiTCP, d.sockets.apiUDP)
	return d.config.deriveAdvertisedAddresses(d.sockets.node.LocalAddr(), d.sockets.apiTCP.Addr())
}

// listenTCPAndUDP binds one port for both protocols. For port 0 the kernel chooses a free TCP port, which may be in
// use for UDP.
func listenTCPAndUDP(address string, listenPacket func(string) (net.PacketConn, error)) (net.Listener, net.PacketConn, error) {
	const maxAttemptCount = 10
	for attemptCount := 1; ; attemptCount++ {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return nil, nil, err
		}
		socket, err := listenPacket(listener.Addr().String())
		if err == nil {
			return listener, socket, nil
		}
		err = errors.Join(err, listener.Close())
		if !strings.HasSuffix(address, ":0") || !errors.Is(err, syscall.EADDRINUSE) || attemptCount == maxAttemptCount {
			return nil, nil, err
		}
	}
}

// startAPI serves one handler over HTTP/1.1 and HTTP/2 for general tools, and over HTTP/3 for clients on the radio.
func (d *Daemon) startAPI() error {
	logger := d.config.Logger
	handler := api.NewHandler(api.Config{
		Loop: d.Loop, Node: d.Node, Credentials: d.credentials, Logger: logger, IsRevoked: d.Transport.IsRevoked,
		Metrics: metrics.NewHandler(d.Loop, d.Node, d.Store, d.Transport), IsPrivatePath: d.newConnectorConfig().IsPrivatePath,
	})
	quicLimiter := &connlimit.Limiter{MaxCount: maxUnauthenticatedQUICCount, Timeout: authenticationTimeout}
	udpServer, err := radioquic.ServeHTTP3(d.sockets.apiUDP, d.credentials.APIServerTLS(), handler, &radioquic.ServerOptions{
		ConnContext: quicLimiter.AddQUICConnection, GetTimeScale: d.Transport.TimeScale,
	})
	if err != nil {
		return err
	}
	tcpServer := &http.Server{
		Handler:           handler,
		TLSConfig:         d.credentials.APIServerTLS(),
		ReadHeaderTimeout: readHeaderTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
	tcpLimiter := &connlimit.Limiter{MaxCount: min(maxUnauthenticatedTCPCount, readDescriptorLimit()/8), Timeout: authenticationTimeout}
	tcpLimiter.ConfigureServer(tcpServer)
	d.resources = append(d.resources, udpServer, tcpServer)
	go func() {
		if err := ignoreClosed(tcpServer.ServeTLS(d.sockets.apiTCP, "", "")); err != nil {
			logger.Error("API stopped accepting TCP connections", "error", err)
		}
	}()
	return nil
}

func ignoreClosed(err error) error {
	if errors.Is(err, net.ErrClosed) || errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}
