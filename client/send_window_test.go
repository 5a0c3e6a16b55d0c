package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/decay"
)

func TestSendWindowFollowsTheCommitRate(t *testing.T) {
	var window sendWindow
	now := time.Unix(0, 0)
	for _, bytesPerSecond := range []int{100_000_000, 100_000} {
		for range 20 * decay.TimeConstant.Milliseconds() {
			now = now.Add(time.Millisecond)
			window.recordAcknowledgement(bytesPerSecond/1000, now)
		}
		require.InEpsilon(t, minSendWindowBytes+float64(bytesPerSecond)*decay.TimeConstant.Seconds(), window.getLimitBytes(), 0.01)
	}
}
