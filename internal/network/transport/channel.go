package transport

import (
	"time"

	"furrow.example/furrow/internal/network/congestion"
)

// A queue in a shared cell makes the acks of all its paths overdue at once. Their probes, copies and acks would take a third of
// the airtime, and keep the cell full. So a node that measures such a queue waits longer for acks, lets its own wait longer for
// a packet that can carry them, and sends no redundant copies. See journal/decisions/full-cells.md.

const (
	// An ack is overdue after channelTimeoutFactor times the queue delay, because the peer's cell may have the longer queue.
	channelTimeoutFactor = 3
	// An ack may wait for up to channelAckDelayFactor times the queue delay.
	channelAckDelayFactor = 2
	// Trains to one peer are the queue delay apart, but at most maxTrainInterval. More than maxHeldBytes leave at once.
	maxTrainInterval = 30 * time.Millisecond
	maxHeldBytes     = 16 << 10
)

// SetSharedChannel implements platform.Network.
func (t *Transport) SetSharedChannel(isShared bool) {
	if !isShared {
		t.channel = nil
	} else if t.channel == nil {
		t.channel = &congestion.Channel{}
	}
}

// MeasureChannelDelay implements platform.Network.
func (t *Transport) MeasureChannelDelay() time.Duration {
	if t.channel == nil {
		return 0
	}
	return t.channel.EstimateQueueDelay(t.now(), t.TimeScale())
}

func (t *Transport) isChannelFull() bool { return t.MeasureChannelDelay() > 0 }

func (p *peer) recordChannelSample(now time.Time) {
	if t := p.transport; t.channel != nil {
		t.channel.RecordSample(now, t.TimeScale(), &p.path, p.latestRTT)
	}
}

// isHeld reports whether the messages of l wait for others to the same peer, with which they then share one channel access.
func (p *peer) isHeld(l *lane, now time.Time) bool {
	t := p.transport
	if t.channel == nil || now.Equal(p.trainTime) || l.rank == rankUrgent || l.isRealtimeFlow() {
		return false
	}
	if p.queuedBytes-p.path.BytesInFlight() > maxHeldBytes || p.queuedBytes > p.path.WindowBytes()/2 {
		return false // A delay would reduce the rate of the path.
	}
	endTime := p.trainTime.Add(min(t.MeasureChannelDelay(), maxTrainInterval))
	if !now.Before(endTime) {
		return false
	}
	t.scheduler.resumeTime = selectEarlier(t.scheduler.resumeTime, endTime)
	return true
}

// isCopyUseful reports whether a redundant copy saves enough time.
func (p *peer) isCopyUseful() bool {
	return congestion.IsCopyUseful(&p.path, p.transport.TimeScale()) && !p.transport.isChannelFull()
}
