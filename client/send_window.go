package client

import (
	"math"
	"time"
)

const (
	// minSendWindowBytes lets several producers of one node start at once without overflowing its radio's queue.
	minSendWindowBytes = 48 << 10
	// sendWindowTime is how long a stream's backlog beyond minSendWindowBytes may wait in the cluster.
	sendWindowTime = time.Second
)

// sendWindow bounds the unacknowledged bytes on a stream by the rate at which the task commits them. The rest of a
// backlog stays in the client, where it occupies no node's link or memory, and is not sent again with each new stream.
type sendWindow struct {
	// recentBytes is the sum of the acknowledged bytes, each decayed by its age at updateTime.
	recentBytes float64
	updateTime  time.Time
}

func (w *sendWindow) recordAcknowledgement(byteCount int, now time.Time) {
	decay := math.Exp(-now.Sub(w.updateTime).Seconds() / sendWindowTime.Seconds())
	w.recentBytes, w.updateTime = w.recentBytes*decay+float64(byteCount), now
}

func (w *sendWindow) getLimitBytes() int64 { return minSendWindowBytes + int64(w.recentBytes) }
