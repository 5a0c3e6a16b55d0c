package congestion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPathForgetsAnUplinkQueueThatWasOnlyJitter(t *testing.T) {
	const roundTripTime = 200 * time.Millisecond
	uplink := NewUplink(time.Now())
	uplink.queueDelay = 80 * time.Millisecond
	path, now := uplink.NewPath(time.Now()), time.Now()
	path.RecordHandshake(roundTripTime)
	for range 100 {
		now = now.Add(roundTripTime)
		path.SetBytesInFlight(path.WindowBytes())
		require.False(t, path.CanSend(false))
		path.RecordAck(now, path.WindowBytes(), roundTripTime, roundTripTime)
	}
	require.GreaterOrEqual(t, path.WindowBytes(), initialWindow)
}

func TestWindowRecoversFromDelayInBothDirectionsBeforeTheLongRebasePeriod(t *testing.T) {
	const initialRTT, addedOneWayDelay = 58 * time.Millisecond, 55 * time.Millisecond
	path, now := NewUplink(time.Now()).NewPath(time.Now()), time.Now()
	runRound := func(roundTripTime time.Duration) {
		now = now.Add(roundTripTime)
		path.SetBytesInFlight(path.WindowBytes())
		require.False(t, path.CanSend(true))
		sample := path.DiscountReverseDelay(roundTripTime, NewTimestamp(now.Add(-roundTripTime/2)), now)
		path.RecordAck(now, path.uplink.window.size, sample, roundTripTime)
	}
	runRound(initialRTT)
	for start := now; path.baseline.minRTT == initialRTT; runRound(initialRTT + 2*addedOneWayDelay) {
		require.Less(t, now.Sub(start), longRebasePeriod/2)
	}
	require.Equal(t, initialWindow, path.WindowBytes())
}

func TestWindowRecoversFromALongerPathDespiteRandomLoss(t *testing.T) {
	const initialRTT, longerRTT, roundsPerLoss = 4 * time.Millisecond, 36 * time.Millisecond, 25
	path, now := NewUplink(time.Now()).NewPath(time.Now()), time.Now()
	path.RecordHandshake(initialRTT)
	for round := range int(3 * longRebasePeriod / longerRTT) {
		now = now.Add(longerRTT)
		path.SetBytesInFlight(path.WindowBytes())
		require.False(t, path.CanSend(false))
		path.RecordAck(now, path.WindowBytes(), longerRTT, longerRTT)
		if round%roundsPerLoss == 0 {
			path.RecordLoss(packetBytes, longerRTT)
		}
	}
	t.Logf("the window has %d bytes, and the least round trip is %v", path.WindowBytes(), path.GetMinRTT())
	require.GreaterOrEqual(t, path.WindowBytes(), initialWindow/2)
}
