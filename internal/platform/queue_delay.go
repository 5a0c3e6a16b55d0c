package platform

import "time"

const (
	// usualQueueDelay is what the minimum of each timeout already allows for.
	usualQueueDelay = 40 * time.Millisecond
	// maxQueueDelay limits the effect of a message that was queued while the process was paused.
	maxQueueDelay       = 2 * time.Second
	queueDelaySmoothing = 64
)

// QueueDelay is a moving average of the time that received urgent messages wait for the event loop.
//
// Timeouts follow the round-trip time. If that omitted this delay, an overloaded node would repeat requests whose replies
// are in its queue, and voters would abort each other's commands, all of which sustains the overload.
type QueueDelay struct{ mean time.Duration }

// AddSample records the delay of one message.
func (q *QueueDelay) AddSample(delay time.Duration) {
	q.mean += (min(delay, maxQueueDelay) - q.mean) / queueDelaySmoothing
}

// AddTo extends a network's round-trip time by the unusual delay at both ends. It assumes that the peer is as busy.
func (q *QueueDelay) AddTo(roundTripTime time.Duration) time.Duration {
	return roundTripTime + 2*max(0, q.mean-usualQueueDelay)
}
