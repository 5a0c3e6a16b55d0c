package backoff

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayDoublesUpToTheLimitWithoutOverflow(t *testing.T) {
	var delay time.Duration
	for retryCount := range 100 {
		delay = DoubleDelay(delay, time.Second, 5*time.Second)
		require.Equal(t, []time.Duration{1, 2, 4, 5}[min(retryCount, 3)]*time.Second, delay)
		require.Equal(t, delay, ComputeDelay(time.Second, 5*time.Second, retryCount))
	}
	require.Equal(t, 5*time.Second, ComputeDelay(time.Second, 5*time.Second, -1))
}

func TestInitialDelayOverridesTheLimit(t *testing.T) {
	require.Equal(t, time.Minute, ComputeDelay(time.Minute, time.Second, 3))
	require.Equal(t, time.Minute, DoubleDelay(time.Minute, time.Minute, time.Second))
}
