package client

import (
	"time"

	"furrow.example/furrow/internal/base/decay"
)

const (
	// minSendWindowBytes lets several producers of one node start at once without overflowing its radio's queue.
	minSendWindowBytes = 48 << 10
	// The window time must exceed the acknowledgement latency, or the window limits the rate on an idle link. On a lossy
	// path that latency is many round trips, so the window time is sendWindowResponseTimes response times, within bounds.
	sendWindowResponseTimes = 16
	minSendWindowTime       = time.Second
	maxSendWindowTime       = 4 * time.Second
)

// sendWindow bounds the unacknowledged bytes on a stream by what the task commits in the window time. The rest of a
// backlog stays in the client, where it occupies no node's link or memory, and is not sent again with each new stream.
type sendWindow struct {
	acknowledgedBytes        decay.Sum
	firstAcknowledgementTime time.Time
}

// recordAcknowledgement adds byteCount to the window. responseTime is that of a request that needs no work, or 0 if unknown.
func (w *sendWindow) recordAcknowledgement(byteCount int, now time.Time, responseTime time.Duration) {
	if w.firstAcknowledgementTime.IsZero() {
		w.firstAcknowledgementTime = now
	}
	windowTime := min(max(sendWindowResponseTimes*responseTime, minSendWindowTime), maxSendWindowTime)
	w.acknowledgedBytes.AddWithTimeConstant(int64(byteCount), now.Sub(w.firstAcknowledgementTime), windowTime)
}

func (w *sendWindow) getLimitBytes() int64 { return minSendWindowBytes + w.acknowledgedBytes.Value() }
