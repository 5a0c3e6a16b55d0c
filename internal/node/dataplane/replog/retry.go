package replog

import (
	"time"

	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform"
)

// The network retransmits a request until it reports a drop. A late reply therefore means a queue or a fade, to which a
// repetition would add. A request is repeated only after the failure timeout, and not while the network still holds it.

const (
	// replyMargin covers an fsync that waits for another, and the scheduling of both event loops.
	replyMargin = 50 * time.Millisecond
	// overdueAttemptCount is the number of attempts within which every reachable node has replied.
	overdueAttemptCount = 2
)

// retry is the schedule of a request that is repeated until it is answered. The zero value is due at once.
type retry struct {
	attemptCount        int
	startTime, deadline time.Duration
}

func (r *retry) isOverdue() bool { return r.attemptCount > overdueAttemptCount }

// startAttempt reports whether the next attempt of request is due, and if so counts it. Its backoff starts once it is overdue.
func (s *session) startAttempt(request *retry) bool {
	// The time scale falls again after an overload, so a long delay is computed anew from time to time.
	now := s.env.Clock.Now()
	if request.deadline > now+maxTransferAllowance {
		request.deadline = min(request.deadline, now+computeRetryDelay(s.env, max(0, request.attemptCount-overdueAttemptCount)))
	}
	isDue := s.hasPassed(request.deadline)
	if isDue {
		s.recordAttempt(request, computeRetryDelay(s.env, max(0, request.attemptCount+1-overdueAttemptCount)))
	}
	s.alarm.FireWithin(min(request.deadline-now, maxTransferAllowance))
	return isDue
}

func (s *session) recordAttempt(request *retry, timeout time.Duration) {
	if request.attemptCount == 0 {
		request.startTime = s.env.Clock.Now()
	}
	request.attemptCount++
	request.deadline = s.env.Clock.Now() + timeout
	s.alarm.FireWithin(timeout)
}

// sendAttempt sends message as the current attempt of request, unless the network may still hold an earlier one.
func (s *session) sendAttempt(request *retry, to string, message *replogpb.Message) {
	if request.attemptCount == 1 || !platform.IsRepetitionRedundant(s.env.Network, to, s.env.Clock.Now()-request.startTime) {
		s.sendMessage(to, platform.ClassUrgent, message)
	}
}

// computeReplyTimeout returns the time within which the named node usually answers a small request.
func computeReplyTimeout(env platform.Env, name string) time.Duration {
	return platform.ComputeTimeout(env.Network, name, 3, 0)/2 + replyMargin
}

// computeRetryDelay returns the wait for the reply to a request that has been repeated retryCount times. A response
// time that a pause or an outage has inflated must not delay the recovery after it.
func computeRetryDelay(env platform.Env, retryCount int) time.Duration {
	responseTime := min(platform.EstimateResponseTime(env.Network, ""), 2*getFailureTimeout(env))
	return env.Network.TimeScale().ComputeRetryDelay(responseTime, retryCount)
}

func getFailureTimeout(env platform.Env) time.Duration {
	return env.Network.TimeScale().FailureTimeout()
}

// scaleInterval lengthens baseInterval in a fleet with long fades.
func scaleInterval(env platform.Env, baseInterval time.Duration) time.Duration {
	return env.Network.TimeScale().ScaleInterval(baseInterval)
}
