package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSendWindowFollowsTheCommitRate(t *testing.T) {
	var window sendWindow
	now := time.Unix(0, 0)
	for _, bytesPerSecond := range []int{100_000_000, 100_000} {
		for range 20 * minSendWindowTime.Milliseconds() {
			now = now.Add(time.Millisecond)
			window.recordAcknowledgement(bytesPerSecond/1000, now, 0)
		}
		require.InEpsilon(t, minSendWindowBytes+float64(bytesPerSecond)*minSendWindowTime.Seconds(), window.getLimitBytes(), 0.01)
	}
}

func TestSendWindowTimeFollowsTheResponseTime(t *testing.T) {
	const bytesPerSecond = 100_000
	for responseTime, expectedTime := range map[time.Duration]time.Duration{
		40 * time.Millisecond:  time.Second,
		150 * time.Millisecond: 2400 * time.Millisecond,
		time.Minute:            4 * time.Second,
	} {
		var window sendWindow
		for second := range int64(60) {
			window.recordAcknowledgement(bytesPerSecond, time.Unix(second, 0), responseTime)
		}
		expectedBytes := minSendWindowBytes + bytesPerSecond*expectedTime.Seconds()
		require.InEpsilon(t, expectedBytes, window.getLimitBytes(), 0.01, "responseTime %v", responseTime)
	}
}

func TestSendWindowDoesNotLimitTheRateOnALongPath(t *testing.T) {
	const (
		messageBytes           = 4 << 10
		messageCount           = 3000
		publishInterval        = 40 * time.Millisecond
		responseTime           = 150 * time.Millisecond
		acknowledgementLatency = 2 * time.Second
	)
	var window sendWindow
	var sendTimes []time.Time
	now, unsentCount := time.Unix(0, 0), 0
	for range messageCount {
		now = now.Add(publishInterval)
		for len(sendTimes) > 0 && now.Sub(sendTimes[0]) >= acknowledgementLatency {
			window.recordAcknowledgement(messageBytes, now, responseTime)
			sendTimes = sendTimes[1:]
		}
		for unsentCount++; unsentCount > 0 && int64(len(sendTimes)*messageBytes) < window.getLimitBytes(); unsentCount-- {
			sendTimes = append(sendTimes, now)
		}
	}
	require.Zero(t, unsentCount)
}
