package flowcontrol

import "time"

const (
	// admissionDelayFactor is the interval between two grants, in excess queue delays. A message waits in about that many
	// queues on its way through a pipeline.
	admissionDelayFactor = 16
	maxAdmissionInterval = 2 * time.Second
	minGrantBytes        = GuaranteedWindowBytes / 2
)

// Admission gives a source task credit for published messages while its node is short of CPU. Each grant becomes one
// batch in all later stages, which costs far less CPU than its messages would one by one. Messages without credit stay
// unacknowledged, and so close the windows of their producers.
type Admission struct {
	creditBytes int64
	grantTime   time.Duration
}

// HasCredit reports whether another message may enter. It may overdraw the credit.
func (a *Admission) HasCredit() bool { return a.creditBytes > 0 }

// UseCredit charges a message of byteCount.
func (a *Admission) UseCredit(byteCount int64) { a.creditBytes -= byteCount }

// RequestCredit grants a part of waitingBytes and returns 0, or else returns the time until the next grant.
func (a *Admission) RequestCredit(waitingBytes int64, excessQueueDelay, now time.Duration) (delay time.Duration) {
	if delay = a.grantTime + min(admissionDelayFactor*excessQueueDelay, maxAdmissionInterval) - now; delay > 0 {
		return delay
	}
	a.creditBytes, a.grantTime = min(waitingBytes, max(minGrantBytes, waitingBytes/4)), now
	return 0
}
