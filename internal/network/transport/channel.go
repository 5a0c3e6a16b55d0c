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

// isCopyUseful reports whether a redundant copy saves enough time.
func (p *peer) isCopyUseful() bool {
	return congestion.IsCopyUseful(&p.path, p.transport.TimeScale()) && !p.transport.isChannelFull()
}
