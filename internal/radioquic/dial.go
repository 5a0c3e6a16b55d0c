package radioquic

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/apernet/quic-go"
)

const (
	// HedgeInterval is the shortest useful time between two dial attempts: more than the round trip of a good link.
	HedgeInterval = 150 * time.Millisecond
	// HedgeCount attempts, with their retransmissions, cover the usual fades.
	HedgeCount = 4
)

type dialResult struct {
	conn *quic.Conn
	err  error
}

// Dial makes one attempt for each of addresses, which may repeat and must not be empty. It starts the next attempt
// after hedgeInterval or after a failure, and returns the first connection, or the first error if all attempts fail.
func (e *Endpoint) Dial(ctx context.Context, addresses []string, hedgeInterval time.Duration, tlsConfig *tls.Config) (*Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan dialResult)
	var firstErr error
	for startedCount, failedCount := 0, 0; failedCount < len(addresses); {
		var hedge <-chan time.Time
		if startedCount < len(addresses) {
			go e.attemptDial(ctx, addresses[startedCount], tlsConfig, results)
			startedCount++
			hedge = time.After(hedgeInterval)
		}
		select {
		case <-hedge:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case result := <-results:
			if result.err == nil {
				return newConn(result.conn, &e.uplink), nil
			}
			firstErr = cmp.Or(firstErr, result.err)
			failedCount++
		}
	}
	return nil, firstErr
}

func (e *Endpoint) attemptDial(ctx context.Context, address string, tlsConfig *tls.Config, results chan<- dialResult) {
	var conn *quic.Conn
	resolved, err := net.ResolveUDPAddr("udp", address)
	if err == nil {
		conn, err = e.transport.Dial(ctx, resolved, tlsConfig, e.config)
	}
	select {
	case results <- dialResult{conn, err}:
	case <-ctx.Done():
		if conn != nil {
			_ = conn.CloseWithError(0, "dial canceled")
		}
	}
}
