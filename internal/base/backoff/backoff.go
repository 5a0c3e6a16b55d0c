// Package backoff computes the delays of exponential backoff.
package backoff

import "time"

// ComputeDelay doubles initial retryCount times, up to limit. The result is never less than initial, because that is often
// a measured response time. A negative retryCount is one that has overflowed.
func ComputeDelay(initial, limit time.Duration, retryCount int) time.Duration {
	if retryCount < 0 || initial > limit>>retryCount {
		return max(initial, limit)
	}
	return initial << retryCount
}

// DoubleDelay returns the delay that follows previous, which is 0 before the first retry.
func DoubleDelay(previous, initial, limit time.Duration) time.Duration {
	return max(initial, min(2*previous, limit))
}

// AddJitter returns a value from half of delay to delay. drawInt64 is Int64N of a random source.
func AddJitter(delay time.Duration, drawInt64 func(int64) int64) time.Duration {
	return delay/2 + time.Duration(drawInt64(int64(delay/2)+1))
}
