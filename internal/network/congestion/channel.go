package congestion

import (
	"math"
	"time"

	"furrow.example/furrow/internal/base/timescale"
)

const (
	// minChannelDelay, at the base time scale, exceeds the jitter of a channel with spare airtime.
	minChannelDelay = 15 * time.Millisecond
	// maxChannelSample, at the base time scale, limits the effect of one stalled peer.
	maxChannelSample = 200 * time.Millisecond
	// A sample has the weight 1/channelSmoothing. The estimate halves in each channelHalfLife, so that it ends without samples too.
	channelSmoothing = 4
	channelHalfLife  = 200 * time.Millisecond
)

// Channel estimates the queue of a medium that a node shares with others. Each path has too few samples to notice that
// queue before its own acknowledgement is overdue, but together they have enough. The zero value has no queue.
type Channel struct {
	queueDelay time.Duration
	sampleTime time.Time
}

// RecordSample takes a round-trip time of path.
func (c *Channel) RecordSample(now time.Time, scale timescale.Scale, path *Path, roundTripTime time.Duration) {
	if path.GetMinRTT() == 0 {
		return
	}
	previous, sample := c.decayDelay(now, scale), min(max(0, roundTripTime-path.GetMinRTT()), scale.ScaleInterval(maxChannelSample))
	c.queueDelay, c.sampleTime = previous+(sample-previous)/channelSmoothing, now
}

// EstimateQueueDelay returns what queues add to a typical round trip, or 0 while the channel has spare airtime.
func (c *Channel) EstimateQueueDelay(now time.Time, scale timescale.Scale) time.Duration {
	if minDelay := scale.ScaleInterval(minChannelDelay); c.queueDelay >= minDelay {
		if delay := c.decayDelay(now, scale); delay >= minDelay {
			return delay
		}
	}
	return 0
}

func (c *Channel) decayDelay(now time.Time, scale timescale.Scale) time.Duration {
	return time.Duration(float64(c.queueDelay) * math.Exp2(-float64(now.Sub(c.sampleTime))/float64(scale.ScaleInterval(channelHalfLife))))
}
