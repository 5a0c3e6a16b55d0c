package client

import (
	"time"

	"furrow.example/furrow/internal/decay"
)

// minSendWindowBytes lets several producers of one node start at once without overflowing its radio's queue.
const minSendWindowBytes = 48 << 10

// sendWindow bounds the unacknowledged bytes on a stream by what the task commits in decay.TimeConstant. The rest of a
// backlog stays in the client, where it occupies no node's link or memory, and is not sent again with each new stream.
type sendWindow struct {
	acknowledgedBytes        decay.Sum
	firstAcknowledgementTime time.Time
}

func (w *sendWindow) recordAcknowledgement(byteCount int, now time.Time) {
	if w.firstAcknowledgementTime.IsZero() {
		w.firstAcknowledgementTime = now
	}
	w.acknowledgedBytes.Add(int64(byteCount), now.Sub(w.firstAcknowledgementTime))
}

func (w *sendWindow) getLimitBytes() int64 { return minSendWindowBytes + w.acknowledgedBytes.Value() }
