package congestion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSampleCountsAckDelayOnlyUpToThePacketsOwn(t *testing.T) {
	const oneWayDelay = 20 * time.Millisecond
	for name, test := range map[string]struct{ packetDelay, ackDelay, expectedDelay time.Duration }{
		"only the ack waits":    {0, 80 * time.Millisecond, 0},
		"only the packet waits": {80 * time.Millisecond, 0, 80 * time.Millisecond},
		"both wait briefly":     {15 * time.Millisecond, 15 * time.Millisecond, 30 * time.Millisecond},
		"both wait long":        {80 * time.Millisecond, 80 * time.Millisecond, 80*time.Millisecond + maxCountedReverseDelay},
	} {
		path, now := NewUplink(time.Now()).NewPath(time.Now()), time.Now()
		path.RecordHandshake(2 * oneWayDelay)
		measureSample := func(packetDelay, ackDelay time.Duration) time.Duration {
			now = now.Add(time.Second)
			return path.DiscountReverseDelay(2*oneWayDelay+packetDelay+ackDelay, NewTimestamp(now.Add(-oneWayDelay-ackDelay)), now)
		}
		require.Equal(t, 2*oneWayDelay, measureSample(0, 0), name)
		require.InDelta(t, 2*oneWayDelay+test.expectedDelay, measureSample(test.packetDelay, test.ackDelay), float64(time.Millisecond), name)
	}
}

func TestClockDriftIsNotTakenForAQueue(t *testing.T) {
	const roundTripTime = 40 * time.Millisecond
	path, now := NewUplink(time.Now()).NewPath(time.Now()), time.Now()
	path.RecordHandshake(roundTripTime)
	for peerTime := now; now.Sub(peerTime) < time.Second; peerTime = peerTime.Add(roundTripTime * 99 / 100) {
		now = now.Add(roundTripTime)
		path.RecordAck(now, packetBytes, path.DiscountReverseDelay(roundTripTime, NewTimestamp(peerTime), now), roundTripTime)
		require.Zero(t, path.scavenger.jitter.lastDelay.Round(5*time.Millisecond))
		require.GreaterOrEqual(t, path.GetMinRTT(), roundTripTime*3/4)
	}
}
