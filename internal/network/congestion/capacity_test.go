package congestion

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLimitStartsAtTheAcknowledgedRateAndIsForgotten(t *testing.T) {
	const ackedBytes = 20 * packetBytes
	var c capacity
	now := time.Unix(0, 0)
	c.recordAck(now, minRateInterval, minRateInterval, 1, ackedBytes)
	require.False(t, c.addOverflow(2*packetBytes), "random loss")
	require.True(t, math.IsInf(c.computeRate(now), 1))

	require.True(t, c.addOverflow(ackedBytes))
	c.recordOverflow()
	ackedRate := ackedBytes / minRateInterval.Seconds()
	require.InEpsilon(t, ackedRate, c.computeRate(now), 0.01)

	now = now.Add(2 * capacityDoublingTime)
	c.recordAck(now, minRateInterval, minRateInterval, 1, packetBytes)
	require.InEpsilon(t, 4*ackedRate, c.computeRate(now), 0.01)

	now = now.Add(24 * time.Hour)
	c.recordAck(now, minRateInterval, minRateInterval, 1, packetBytes)
	require.True(t, math.IsInf(c.computeRate(now), 1))
}
