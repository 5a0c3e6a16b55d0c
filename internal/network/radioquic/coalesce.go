package radioquic

import (
	"io"
	"net/http"
	"time"

	"github.com/apernet/quic-go/monotime"
)

// HTTP/3 and Connect write one message in up to six parts, and quic-go sends each in its own packet if it wakes up in
// between. So a write first delays the connection's packets, by a small fraction of the round-trip time.
const (
	coalescingDelayDivisor = 64
	maxCoalescingDelay     = time.Millisecond
	// Below minCoalescingDelay the path is wired, and a timer costs more than a packet.
	minCoalescingDelay = 50 * time.Microsecond
)

// delayPackets precedes a write to a stream of the connection.
func (c *Conn) delayPackets() {
	delay := min(c.ConnectionStats().MinRTT/coalescingDelayDivisor, maxCoalescingDelay)
	// The connection may send for at least as long between two delays.
	if now := monotime.Now(); delay >= minCoalescingDelay && now.Sub(monotime.Time(c.coalescedUntil.Load())) > delay {
		c.coalescedUntil.Store(int64(now.Add(delay)))
	}
}

type coalescingWriter struct {
	io.Writer
	conn *Conn
}

func (w coalescingWriter) Write(data []byte) (int, error) {
	w.conn.delayPackets()
	return w.Writer.Write(data)
}

type coalescingResponseWriter struct {
	http.ResponseWriter
	conn *Conn
}

func (w coalescingResponseWriter) Write(data []byte) (int, error) {
	return coalescingWriter{w.ResponseWriter, w.conn}.Write(data)
}

func (w coalescingResponseWriter) Flush() { w.ResponseWriter.(http.Flusher).Flush() }

// Unwrap serves http.ResponseController.
func (w coalescingResponseWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
