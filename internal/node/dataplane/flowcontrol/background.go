package flowcontrol

import (
	"time"

	"furrow.example/furrow/internal/base/decay"
)

const (
	// MinBackgroundWindowBytes is the window of a sender that has had no recent acknowledgement.
	MinBackgroundWindowBytes = 16 << 10
	// backgroundQueueDelay is how long the data of a background sender may wait, beyond its minimum window.
	backgroundQueueDelay = windowInterval / 2
)

// BackgroundWindow bounds the unacknowledged bytes of a sender that always has more data. It holds the recent rate for the
// least latency and backgroundQueueDelay. It therefore grows only while no queue forms, in a link, a log or a task.
type BackgroundWindow struct {
	acknowledgedBytes decay.Sum
	minLatency        time.Duration
}

// RecordAcknowledgement records that byteCount bytes, which were sent at sendTime, have been acknowledged.
func (w *BackgroundWindow) RecordAcknowledgement(byteCount int64, sendTime, now time.Duration) {
	w.acknowledgedBytes.Add(byteCount, now)
	if latency := now - sendTime; w.minLatency == 0 || latency < w.minLatency {
		w.minLatency = latency
	}
}

// ComputeLimitBytes returns the size of the window.
func (w *BackgroundWindow) ComputeLimitBytes() int64 {
	share := float64(w.minLatency+backgroundQueueDelay) / float64(decay.TimeConstant)
	return min(MinBackgroundWindowBytes+int64(share*float64(w.acknowledgedBytes.Value())), maxWindowBytes)
}
