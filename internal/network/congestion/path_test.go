package congestion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUsableWindowIsWhatThePathCanSend(t *testing.T) {
	for _, uplinkBytes := range []int{minWindow, initialWindow / 4, maxWindow} {
		uplink := NewUplink(time.Now())
		uplink.window.size = uplinkBytes
		path := uplink.NewPath(time.Now())
		for path.CanSend(false) {
			path.SetBytesInFlight(path.BytesInFlight() + 1)
		}
		require.Equal(t, path.BytesInFlight(), path.CountUsableWindowBytes())
	}
}

func TestBurstsDoNotGrowTheWindowsBeyondTheAcknowledgedRate(t *testing.T) {
	const roundTripTime, packetTime = 40 * time.Millisecond, 600 * time.Microsecond // 20 Mbit/s
	now, uplink := time.Now(), NewUplink(time.Now())
	path := uplink.NewPath(time.Now())
	for range 20 {
		// A burst fills the windows. Its first packets find an empty queue, and the sender pauses after its last.
		for path.CanSend(false) {
			path.SetBytesInFlight(path.BytesInFlight() + packetBytes)
		}
		now = now.Add(roundTripTime)
		for sample := roundTripTime; path.BytesInFlight() > 0; sample += packetTime {
			now = now.Add(packetTime)
			path.SetBytesInFlight(path.BytesInFlight() - packetBytes)
			path.RecordAck(now, packetBytes, sample, sample)
		}
	}
	require.Less(t, path.CountUsableWindowBytes(), 2*initialWindow)
}
