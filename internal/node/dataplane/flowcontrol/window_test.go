package flowcontrol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClaimOfASilentLogExpires(t *testing.T) {
	shares := NewBacklogShares()
	shares.SetWeight(1, 10, 0)
	shares.SetWeight(2, 5, maxBacklogGap)
	require.EqualValues(t, 15, shares.GetTotalWeight(maxBacklogGap))
	require.EqualValues(t, 5, shares.GetTotalWeight(2*maxBacklogGap))
}

func TestCommitOfAWholeWindowDoesNotSustainThatWindow(t *testing.T) {
	var bursty, steady SendWindow
	for now := time.Duration(0); now < 10*time.Second; now += 10 * time.Millisecond {
		steady.RecordCommit(1000, now)
		if now%time.Second == 0 {
			bursty.RecordCommit(100_000, now)
		}
	}
	require.InEpsilon(t, 10_000, steady.ComputeLimitBytes(LinkUsage{})-maxShareBytes, 0.01)
	require.InEpsilon(t, 10_000, bursty.ComputeLimitBytes(LinkUsage{})-maxShareBytes, 0.01)
}

func TestWindowQueuesNoLongerOnASlowLink(t *testing.T) {
	var window SendWindow
	computeQueueSeconds := func(usage LinkUsage) float64 {
		return float64(window.ComputeLimitBytes(usage)) / float64(usage.LinkBytesPerSecond)
	}
	for _, usage := range []LinkUsage{{}, {OtherLogsBytes: NodeWindowBytes}, {BacklogWeight: 1, TotalBacklogWeight: 2}} {
		slow := usage
		usage.LinkBytesPerSecond, slow.LinkBytesPerSecond = fastBytesPerSecond, fastBytesPerSecond/16
		require.InEpsilon(t, computeQueueSeconds(usage), computeQueueSeconds(slow), 0.01)
	}
}

func TestWindowCoversTheCommitsInFlightOnALongPath(t *testing.T) {
	var window SendWindow
	for now := time.Duration(0); now < 10*time.Second; now += 10 * time.Millisecond {
		window.RecordCommit(1000, now)
	}
	for roundTripTime, expectedBytes := range map[time.Duration]int{time.Millisecond: 10_000, 200 * time.Millisecond: 60_000, 5 * time.Second: 75_000} {
		require.InEpsilon(t, expectedBytes, window.ComputeLimitBytes(LinkUsage{RoundTripTime: roundTripTime})-maxShareBytes, 0.01)
	}
}
