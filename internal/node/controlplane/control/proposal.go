package control

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
)

// proposal is a request with its encoding.
type proposal struct {
	controlstate.Request
	encoded *controlstatepb.Request
	// byteCount is an upper bound of what the request adds to a command.
	byteCount int
	// isDeferred is set by ProposeDeferred.
	isDeferred bool
}

func newProposal(request controlstate.Request) proposal {
	const keyBytes, framingBytes = 10, 8
	encoded, keys := request.Encode(), controlstate.ListConflictKeys(request)
	return proposal{Request: request, encoded: encoded, byteCount: encoded.SizeVT() + keyBytes*(len(keys.Reads)+len(keys.Writes)) + framingBytes}
}

// isFailover reports whether the request declares a node failed or moves a task, and cannot wait.
func (p proposal) isFailover() bool {
	return !p.isDeferred && slices.ContainsFunc(p.Operations, func(operation controlstate.Operation) bool {
		assign, isAssign := operation.(controlstate.Assign)
		_, isMarkDown := operation.(controlstate.MarkDown)
		return isMarkDown || isAssign && assign.Epoch != 0
	})
}

// isReport reports whether the request has only measurements, for which nothing waits.
func (p proposal) isReport() bool {
	return !slices.ContainsFunc(p.Operations, func(operation controlstate.Operation) bool {
		_, isLoad := operation.(controlstate.SetLoad)
		_, isRecovery := operation.(controlstate.SetRecovery)
		return !isLoad && !isRecovery
	})
}

// requestQueue holds the requests that wait for a batch, oldest first.
type requestQueue struct {
	requests  []queuedRequest
	byteCount int
}

type queuedRequest struct {
	proposal
	deadline time.Duration
}

func (q *requestQueue) isEmpty() bool { return len(q.requests) == 0 }

func (q *requestQueue) push(request proposal, deadline time.Duration) {
	q.requests = append(q.requests, queuedRequest{request, deadline})
	q.byteCount += request.byteCount
}

func (q *requestQueue) pop() proposal {
	request := q.requests[0].proposal
	q.requests[0] = queuedRequest{}
	q.requests = q.requests[1:]
	q.byteCount -= request.byteCount
	return request
}

// popBatch removes at least one request, and further ones within byteLimit.
func (q *requestQueue) popBatch(byteLimit int) []proposal {
	var batch []proposal
	for len(batch) == 0 || !q.isEmpty() && q.requests[0].byteCount <= byteLimit {
		byteLimit -= q.requests[0].byteCount
		batch = append(batch, q.pop())
	}
	return batch
}
