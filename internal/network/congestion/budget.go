package congestion

import (
	"time"

	"furrow.example/furrow/internal/base/timescale"
)

const (
	// BaseQueueTimeout is the result of ComputeQueueTimeout at timescale.BaseTimeout.
	BaseQueueTimeout = 5 * time.Second

	// writesPerTimeout is the number of writes that a Budget admits per failure timeout. On a shared channel, each write
	// costs one channel access, however small it is.
	writesPerTimeout = 48
	// accessBytes is the cost of an access on an uplink that is too slow, or too crowded, for writesPerTimeout.
	accessBytes = 600
	// redundancyDivisor is the inverse of the share of the uplink that a Budget admits at timescale.BaseTimeout.
	redundancyDivisor = 8
)

// Budget bounds what one node sends besides first transmissions and retransmissions: probes, second copies, and messages to
// silent peers. So the cost of a fault does not grow with the number of peers that it hides. The zero value is full.
//
// It is a token bucket that holds one failure timeout of its rate. Empty probes may use all of it, and redundant bytes half.
type Budget struct{ fullTime time.Time }

// HasSpare reports whether redundant bytes may be sent.
func (b *Budget) HasSpare(now time.Time, scale timescale.Scale) bool {
	return b.fullTime.Sub(now) < scale.FailureTimeout()/2
}

// Charge records one write with payloadBytes on an uplink of bytesPerSecond.
func (b *Budget) Charge(now time.Time, scale timescale.Scale, payloadBytes int, bytesPerSecond int64) {
	byteCost := redundancyDivisor * time.Second / time.Duration(bytesPerSecond)
	cost := max(scale.FailureTimeout()/writesPerTimeout, accessBytes*byteCost) + scale.ScaleInterval(time.Duration(payloadBytes)*byteCost)
	b.fullTime = now.Add(max(0, b.fullTime.Sub(now)) + cost)
}

// ComputeProbeDelay returns the time from one probe to the next, for a peer that has been silent for silence. The interval
// grows once the silence has outlasted every fade, and reaches the timeout 3.2 s later. While the budget is overdrawn, the silent peers take turns.
func (b *Budget) ComputeProbeDelay(now time.Time, scale timescale.Scale, roundTripTime, silence time.Duration) time.Duration {
	timeout := scale.FailureTimeout()
	return max(scale.ComputeProbeInterval(roundTripTime, scale.ScaleInterval(silence-timeout)), b.fullTime.Sub(now)-timeout)
}

// IsCopyUseful reports whether a redundant copy on path saves enough time. It saves about a round trip, which is
// negligible if failures are not even detected with that precision.
func IsCopyUseful(path *Path, scale timescale.Scale) bool {
	return path.baseline.minRTT > scale.HeartbeatInterval()
}

// ComputeQueueTimeout returns how long messages wait for a peer that acknowledges nothing. It outlasts two fades in a row.
func ComputeQueueTimeout(scale timescale.Scale) time.Duration {
	return BaseQueueTimeout + 2*(scale.FailureTimeout()-timescale.BaseTimeout)
}
