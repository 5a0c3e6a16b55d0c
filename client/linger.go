package client

import (
	"time"

	"furrow.example/furrow/internal/base/decay"
)

// Each request costs about 14 packets for every stage that its messages pass, however few they are, because the stages keep
// a batch together. So a steady stream of small messages is sent at most once per round trip, unless its pipeline is realtime.
const (
	// A shorter round trip belongs to a wired network, where packets are cheap.
	minLingerInterval = 4 * time.Millisecond
	maxLingerInterval = 40 * time.Millisecond
	// maxLingerBytes of messages about fill two packets, and leave at once.
	maxLingerBytes = 2400
)

// linger spaces the requests of a partitionProducer. Producer.mutex guards it.
type linger struct {
	startTime, requestTime time.Time
	messageCount           decay.Sum
	// flushOffset is the end of the messages that a call of Flush has waited for.
	flushOffset int64
	// timer wakes the partition. It is nil before the first wait.
	timer *time.Timer
}

func (l *linger) recordRequest(messageCount int) {
	if l.requestTime = time.Now(); l.startTime.IsZero() {
		l.startTime = l.requestTime
	}
	l.messageCount.Add(int64(messageCount), l.requestTime.Sub(l.startTime))
}

// shouldLinger reports whether the messages from first on wait for others, and then schedules the end of that wait. They
// never do if all earlier ones are acknowledged, or if the recent rate would add no message.
func (q *partitionProducer) shouldLinger(first pendingMessage) bool {
	l := &q.linger
	if first.offset == q.pending[0].offset || first.offset < l.flushOffset || q.enqueuedBytes-first.offset >= maxLingerBytes {
		return false
	}
	responseTime, _ := q.producer.client.endpoints.getResponseTime()
	interval := min(responseTime, maxLingerInterval)
	remaining := interval - time.Since(l.requestTime)
	if interval < minLingerInterval || remaining <= 0 || 2*time.Duration(l.messageCount.Value())*interval < decay.TimeConstant {
		return false
	}
	if l.timer == nil {
		l.timer = time.AfterFunc(remaining, func() {
			q.producer.mutex.Lock()
			defer q.producer.mutex.Unlock()
			q.sendable.broadcast()
		})
	}
	l.timer.Reset(remaining)
	return true
}

// endLinger lets all pending messages leave at once.
func (q *partitionProducer) endLinger() {
	q.linger.flushOffset = q.enqueuedBytes
	q.sendable.broadcast()
}
