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
	// firstPacketOverheadBytes covers the headers of QUIC, HTTP/3 and Connect, and an ACK frame.
	firstPacketOverheadBytes = 72
)

// delayPackets precedes a write to a stream of the connection. It reports false on a wired path.
func (c *Conn) delayPackets() (isRadio bool) {
	delay := min(c.ConnectionStats().MinRTT/coalescingDelayDivisor, maxCoalescingDelay)
	// The connection may send for at least as long between two delays.
	if now := monotime.Now(); delay >= minCoalescingDelay && now.Sub(monotime.Time(c.coalescedUntil.Load())) > delay {
		c.coalescedUntil.Store(int64(now.Add(delay)))
	}
	return delay >= minCoalescingDelay
}

type coalescingWriter struct {
	io.Writer
	conn *Conn
}

// Write divides data, because quic-go buffers only the writes that fit in a packet. It would send the frame header before a
// larger one in a packet of its own.
func (w coalescingWriter) Write(data []byte) (int, error) {
	headBytes := max(minPacketBytes, int(w.conn.controller.packetBytes.Load())) - firstPacketOverheadBytes
	if !w.conn.delayPackets() || len(data) <= headBytes {
		return w.Writer.Write(data)
	}
	if count, err := w.Writer.Write(data[:headBytes]); err != nil {
		return count, err
	}
	count, err := w.Writer.Write(data[headBytes:])
	return headBytes + count, err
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
