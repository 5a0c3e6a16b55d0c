package timescale

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIntervalsMatchDocumentedTable(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		scale                Scale
		roundTripTime        time.Duration
		expectedMilliseconds []int64
	}{
		{Scale{}, 30 * time.Millisecond, []int64{25, 250, 150, 25, 400, 460, 1600, 7000, 1000}},
		{New(2400 * time.Millisecond), 150 * time.Millisecond, []int64{150, 800, 900, 150, 2400, 2700, 9600, 7200, 6000}},
	} {
		scale, roundTripTime := test.scale, test.roundTripTime
		var milliseconds []int64
		for _, interval := range []time.Duration{
			scale.HeartbeatInterval(), scale.KeepaliveInterval(), scale.ComputeHedgeDelay(roundTripTime),
			scale.ComputeProbeInterval(roundTripTime, 0), scale.ComputeProbeInterval(roundTripTime, time.Hour),
			scale.ComputeRetryDelay(roundTripTime, 0), scale.ComputeRetryDelay(roundTripTime, 100), scale.AbsenceTimeout(), scale.ScaleInterval(time.Second),
		} {
			milliseconds = append(milliseconds, interval.Milliseconds())
		}
		require.Equal(t, test.expectedMilliseconds, milliseconds)
	}
}

func TestNewLimitsFailureTimeout(t *testing.T) {
	t.Parallel()
	require.Equal(t, Scale{}, New(-time.Second))
	require.Equal(t, MaxTimeout, New(time.Hour).FailureTimeout())
}
