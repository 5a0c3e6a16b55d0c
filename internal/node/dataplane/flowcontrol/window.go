// Package flowcontrol decides how much data may be in flight. It sends nothing and has no timers: its callers pass in
// the time and their measurements.
package flowcontrol

import (
	"time"

	"furrow.example/furrow/internal/base/decay"
)

const (
	// NodeWindowBytes is the uncommitted data that the logs of one node share, because they share its link.
	NodeWindowBytes = 512 << 10
	// GuaranteedWindowBytes is the share of a log without a backlog, however much the other logs use.
	GuaranteedWindowBytes = 32 << 10
	maxShareBytes         = NodeWindowBytes / 2
	maxWindowBytes        = 4 << 20
	// weightedShareTime is how much of a log's baseline rate its weighted share holds.
	weightedShareTime = 750 * time.Millisecond
	// windowInterval is the queueing delay that a log may cause beyond that of its share.
	windowInterval = 100 * time.Millisecond
	// commitRoundTrips replaces it on a long path. A commit takes that long without any queue if a packet is lost, or a write forwarded.
	commitRoundTrips = 3
	// maxFlightTime keeps a queue that lengthens the round trip from enlarging the window without limit.
	maxFlightTime = 750 * time.Millisecond
)

// LinkUsage is what decides a log's share of NodeWindowBytes.
type LinkUsage struct {
	// LinkBytesPerSecond is the rate of the node's uplink; see ScaleToLink.
	LinkBytesPerSecond int64
	// RoundTripTime is that of the most distant follower.
	RoundTripTime time.Duration
	// BaselineRate is the log's rate in KiB/s; see RateEstimator.
	BaselineRate int64
	// OtherLogsBytes is the uncommitted data of the node's other logs.
	OtherLogsBytes int64
	// BacklogWeight is the log's own. TotalBacklogWeight is the sum on the most contended of the links that it uses.
	BacklogWeight, TotalBacklogWeight int64
	// IsDiskPressured denies the log what the other logs leave unused.
	IsDiskPressured bool
}

// ComputeShareBytes returns the log's share of NodeWindowBytes.
func (u LinkUsage) ComputeShareBytes() int64 {
	if u.BacklogWeight > 0 || u.IsDiskPressured {
		return u.ComputeWeightedBytes()
	}
	return min(max(u.scale(NodeWindowBytes)-u.OtherLogsBytes, u.scale(GuaranteedWindowBytes), u.ComputeWeightedBytes()), u.scale(maxShareBytes))
}

// ComputeWeightedBytes returns the log's share on a saturated link.
func (u LinkUsage) ComputeWeightedBytes() int64 {
	rateBytes := min(max((u.BaselineRate<<10)*weightedShareTime.Milliseconds()/1000, u.scale(GuaranteedWindowBytes/2)), u.scale(maxShareBytes))
	if u.BacklogWeight == 0 {
		return rateBytes
	}
	return max(u.scale(NodeWindowBytes)*u.BacklogWeight/max(u.BacklogWeight, u.TotalBacklogWeight), rateBytes/3)
}

func (u LinkUsage) scale(byteCount int64) int64 { return ScaleToLink(byteCount, u.LinkBytesPerSecond) }

// SendWindow bounds the uncommitted bytes of a log by its share, and what it commits in commitRoundTrips or one windowInterval.
// A fast link then stays busy, and on a slow one neither the queue nor the tail that a failover must copy grows long.
type SendWindow struct {
	BacklogDetector
	// committedBytes spans several intervals. On a full link, a whole window commits at once, which must not count as the
	// rate of one windowInterval.
	committedBytes decay.Sum
}

// RecordCommit adds byteCount to the commit rate.
func (w *SendWindow) RecordCommit(byteCount int64, now time.Duration) {
	w.committedBytes.Add(byteCount, now)
}

// ComputeLimitBytes returns the size of the window.
func (w *SendWindow) ComputeLimitBytes(usage LinkUsage) int64 {
	interval := min(max(windowInterval, commitRoundTrips*usage.RoundTripTime), maxFlightTime)
	return usage.ComputeShareBytes() + min(w.committedBytes.Value()*interval.Milliseconds()/decay.TimeConstant.Milliseconds(), maxWindowBytes-maxShareBytes)
}
