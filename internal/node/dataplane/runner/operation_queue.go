package runner

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
)

const (
	// proposalDelay lets the tasks of a node share a proposal, and separates its retries.
	proposalDelay   = time.Second
	proposalTimeout = 30 * time.Second
)

// operationQueue proposes, in order, what the tasks of this node report to the control plane, such as code that they no longer need.
type operationQueue struct {
	control     Control
	alarm       *platform.Alarm
	pending     []controlstate.Operation
	isProposing bool
}

func newOperationQueue(clock platform.Clock, control Control) *operationQueue {
	q := &operationQueue{control: control}
	q.alarm = platform.NewAlarm(clock, q.proposePending)
	return q
}

func (q *operationQueue) queueOperation(operation controlstate.Operation) {
	q.pending = append(q.pending, operation)
	q.alarm.FireWithin(proposalDelay)
}

func (q *operationQueue) proposePending() {
	count := len(q.pending)
	if q.isProposing || count == 0 {
		return
	}
	q.isProposing = true
	q.control.Propose(0, q.pending, proposalTimeout, func(_ []error, err error) {
		if q.isProposing = false; err == nil { // If an operation was refused, the task's next owner repeats it.
			q.pending = slices.Delete(q.pending, 0, count)
		}
		q.alarm.FireWithin(proposalDelay)
	})
}
