package transport

import (
	"time"

	"furrow.example/furrow/internal/platform"
)

// MeasureProgress implements platform.Network.
func (t *Transport) MeasureProgress(name string, class platform.Class) platform.Progress {
	p := t.peers[name]
	if p == nil {
		return platform.Progress{SendIdleTime: platform.MaxIdleTime, ReceiveIdleTime: platform.MaxIdleTime}
	}
	id := p.selectLane(class, maxOrderedBytes)
	sending, now := &p.lanes[id], t.now()
	return platform.Progress{
		SendIdleTime:    min(now.Sub(sending.progressTime), platform.MaxIdleTime),
		ReceiveIdleTime: min(now.Sub(p.reassemblers[id].progressTime), platform.MaxIdleTime),
		IsSending:       len(sending.messages) > 0 && len(sending.messages[0].payload) >= platform.MinProgressBytes,

		IsReceivingUnordered: now.Sub(p.reassemblers[laneLarge].progressTime) < queueTimeout,
	}
}

// recordAck marks acked, a span of this lane, as acknowledged.
func (l *lane) recordAck(acked span, now time.Time) {
	if message := acked.message; message.sequence == l.firstSequence && len(message.payload) >= platform.MinProgressBytes && !acked.isAcked() {
		l.progressTime = now
	}
	acked.message.ackedBytes.add(acked.interval)
}

// recordProgress must precede addFragment.
func (r *reassembler) recordProgress(f *fragment, now time.Time) {
	if f.sequence == max(r.nextSequence, f.firstSequence) && f.messageSize >= platform.MinProgressBytes {
		r.progressTime = now
	}
}
