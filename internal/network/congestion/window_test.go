package congestion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAWholeRoundOfAcksLimitsTheWindowToTheDeliveredBytes(t *testing.T) {
	const roundTripTime, delayRatio, ackCount = 200 * time.Millisecond, 0.99, 10
	now := time.Unix(0, 0)
	w := newWindow(now)

	now, w.isLimited = now.Add(roundTripTime), true
	require.True(t, w.recordAck(now, roundTripTime, delayRatio, packetBytes))
	require.InEpsilon(t, initialWindow, w.size, 0.01)

	for range ackCount {
		now, w.isLimited = now.Add(roundTripTime/ackCount), true
		w.recordAck(now, roundTripTime, delayRatio, packetBytes)
	}
	require.InDelta(t, 2*ackCount*packetBytes, w.size, packetBytes)
}

func TestBurstsGrowTheWindowOnlyOnALongPath(t *testing.T) {
	for targetRTT, expectedSize := range map[time.Duration]int{60 * time.Millisecond: initialWindow, 300 * time.Millisecond: 2 * initialWindow} {
		w := window{size: 2 * initialWindow}
		w.boundGrowth(time.Unix(0, 0), initialWindow, 0, &capacity{interval: targetRTT}, targetRTT)
		require.Equal(t, expectedSize, w.size, "targetRTT=%v", targetRTT)
	}
}
