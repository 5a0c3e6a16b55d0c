package congestion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPathForgetsAnUplinkQueueThatWasOnlyJitter(t *testing.T) {
	const roundTripTime = 200 * time.Millisecond
	uplink := NewUplink()
	uplink.queueDelay = 80 * time.Millisecond
	path, now := uplink.NewPath(), time.Now()
	path.RecordHandshake(roundTripTime)
	for range 100 {
		now = now.Add(roundTripTime)
		path.SetBytesInFlight(path.WindowBytes())
		require.False(t, path.CanSend(false))
		path.RecordAck(now, path.WindowBytes(), roundTripTime, roundTripTime)
	}
	require.GreaterOrEqual(t, path.WindowBytes(), initialWindow)
}
