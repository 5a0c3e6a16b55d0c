package platform

import "time"

const (
	// usualQueueDelay is what the minimum of each timeout already allows for.
	usualQueueDelay = 40 * time.Millisecond
	// maxQueueDelay limits the effect of a message that was queued while the process was paused.
	maxQueueDelay       = 2 * time.Second
	queueDelaySmoothing = 64
)

// UpdateQueueDelay adds the delay of one message to the moving average that Network.QueueDelay returns.
func UpdateQueueDelay(mean, delay time.Duration) time.Duration {
	return mean + (min(delay, maxQueueDelay)-mean)/queueDelaySmoothing
}

// EstimateResponseTime extends Network.RoundTripTime by an unusual queue delay, which it assumes at both ends.
//
// Timeouts follow it. Overloaded voters would otherwise repeat requests whose replies are in their
// queues and abort each other's commands, which sustains the overload.
func EstimateResponseTime(network Network, name string) time.Duration {
	return network.RoundTripTime(name) + 2*GetExcessQueueDelay(network)
}

// GetExcessQueueDelay is positive while this node is short of CPU.
func GetExcessQueueDelay(network Network) time.Duration {
	return max(MeasureLag(network), network.QueueDelay()-usualQueueDelay)
}

// MeasureLag returns by how much data waits longer than usual for this node's event loop now. Unlike Network.QueueDelay, it
// rises with the first late message, and ends with the queue.
func MeasureLag(network Network) time.Duration {
	return max(0, min(network.InboxDelay(), maxQueueDelay)-usualQueueDelay)
}

// ComputeTimeout returns responseCount response times of the named node, and at least minTimeout.
func ComputeTimeout(network Network, name string, responseCount int, minTimeout time.Duration) time.Duration {
	return max(minTimeout, time.Duration(responseCount)*EstimateResponseTime(network, name))
}
