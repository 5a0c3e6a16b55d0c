// Package timescale derives the intervals of nodes and clients from one measurement: the failure timeout T, which is
// slightly longer than the longest usual radio fade.
//
// No failure can be detected before T, so a fleet with long fades gains nothing from short intervals, and its narrow links
// cannot carry them. With RTT for the round-trip time of a path:
//
//	Interval    Formula                              T <= 400 ms, RTT 30 ms    T = 2.4 s, RTT 150 ms
//	heartbeat   T/16                                 25 ms                     150 ms
//	keepalive   T/3, at least 250 ms                 250 ms                    800 ms
//	hedge       max(3T/8, 3 RTT)                     150 ms                    900 ms
//	probe       max(T/16, RTT/2, silence/8), <= T    25 to 400 ms              150 ms to 2.4 s
//	retry       T + 2 RTT, doubled up to 4T          460 ms to 1.6 s           2.7 to 9.6 s
//	absence     3T, at least 7 s                     7 s                       7.2 s
//	any other   its value at 400 ms, times T/400 ms  x1                        x6
package timescale

import (
	"time"

	"furrow.example/furrow/internal/base/backoff"
)

const (
	// BaseTimeout is the longest failure timeout of a fleet without long fades. Shorter timeouts shorten no interval.
	BaseTimeout = 400 * time.Millisecond
	// MaxTimeout limits the failure timeout, whatever a measurement or a peer reports.
	MaxTimeout = 5 * time.Second
	// MinAbsenceTimeout is the least silence after which the promises count a node as a loss.
	MinAbsenceTimeout = 7 * time.Second

	minKeepaliveInterval = 250 * time.Millisecond
	maxRetryTimeouts     = 4
)

// Scale is a failure timeout and the intervals that follow from it. The zero value has BaseTimeout.
type Scale struct{ excess time.Duration }

// New returns the scale of failureTimeout, which it limits to the range from BaseTimeout to MaxTimeout.
func New(failureTimeout time.Duration) Scale {
	return Scale{excess: min(max(failureTimeout, BaseTimeout), MaxTimeout) - BaseTimeout}
}

// FailureTimeout returns T. A shorter silence may be a fade, and is no evidence against a peer or a path.
func (s Scale) FailureTimeout() time.Duration { return BaseTimeout + s.excess }

// AbsenceTimeout is the silence after which a node counts as a loss. Two fades in a row make no node absent.
func (s Scale) AbsenceTimeout() time.Duration { return max(MinAbsenceTimeout, 3*s.FailureTimeout()) }

// ScaleInterval converts an interval that suits BaseTimeout to this scale.
func (s Scale) ScaleInterval(baseInterval time.Duration) time.Duration {
	return baseInterval + time.Duration(float64(baseInterval)*float64(s.excess)/float64(BaseTimeout))
}

// HeartbeatInterval separates two heartbeats of a node. It is the precision with which the start of a silence is known.
func (s Scale) HeartbeatInterval() time.Duration { return s.FailureTimeout() / 16 }

// KeepaliveInterval separates two messages that only show that an idle stream is alive.
func (s Scale) KeepaliveInterval() time.Duration {
	return max(minKeepaliveInterval, s.FailureTimeout()/3)
}

// ComputeHedgeDelay returns how long a caller waits for a reply before it also asks an alternative peer.
func (s Scale) ComputeHedgeDelay(roundTripTime time.Duration) time.Duration {
	return max(s.FailureTimeout()*3/8, 3*roundTripTime)
}

// ComputeProbeInterval returns the time between two empty probes to a peer that has not answered for silence. The
// probes delay the discovery that a fade has ended by at most an eighth of its duration.
func (s Scale) ComputeProbeInterval(roundTripTime, silence time.Duration) time.Duration {
	return max(s.HeartbeatInterval(), roundTripTime/2, min(silence/8, s.FailureTimeout()))
}

// ComputeRetryDelay returns how long a protocol waits before it repeats a request that it has repeated retryCount times.
// The transport retransmits the request in the meantime, so an earlier repetition would only queue behind it.
func (s Scale) ComputeRetryDelay(roundTripTime time.Duration, retryCount int) time.Duration {
	initial := s.FailureTimeout() + 2*roundTripTime
	return backoff.ComputeDelay(initial, maxRetryTimeouts*s.FailureTimeout(), retryCount)
}
