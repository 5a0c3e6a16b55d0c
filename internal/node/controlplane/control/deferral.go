package control

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

// ProposeDeferred is Propose for optional changes that many nodes make at once. One voter collects them for a failure timeout,
// because each command costs about three messages for every voter, and one for every node. A voter of protocol version 3 does not wait.
func (s *Service) ProposeDeferred(operations []controlstate.Operation, timeout time.Duration, done func(results []error, err error)) {
	started := s.requester.startRequest(controlstate.Request{Operations: slices.Clone(operations)}, false, timeout, done)
	started.isDeferred, started.voterRotation = true, 0
}

// isCollector reports whether this node is the first receiver of deferred requests.
func (r *requester) isCollector() bool {
	var first rotation
	return slices.Contains(first.takeNext(r.listUsableVoters(), 1), r.env.Self.Name)
}

// flushDeferred passes the deferred requests on to the regular queues.
func (b *batcher) flushDeferred() {
	for !b.deferred.isEmpty() {
		if request := b.deferred.pop(); request.isReport() {
			b.reports.push(request, b.computeDeadline())
		} else {
			b.others.push(request, b.computeDeadline())
		}
	}
	b.flushRequests()
}
