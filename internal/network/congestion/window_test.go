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
