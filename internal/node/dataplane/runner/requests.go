package runner

import (
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/proxy"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
)

const (
	// maxPendingBytes bounds the unanswered publishes of a task. One request may exceed it.
	maxPendingBytes = 32 << 20
	// maxStalledBytes is that bound while the task cannot make progress.
	maxStalledBytes = 256 << 10
	// requestOverheadBytes is what a request counts for beyond its encoding.
	requestOverheadBytes = 256
	// pageTimePerByte bounds how long a page of an export counts as being in transit. It allows for 100 kbit/s.
	pageTimePerByte = 80 * time.Microsecond
)

// requestServer answers the requests of gateways to one task. Every request is idempotent, so it remembers only those
// that it has yet to answer.
type requestServer struct {
	task      *ownedTask
	publishes *publishQueue
	pending   map[callKey]*call
	// Calls that can wait for steps are counted apart, so that they cannot crowd out the consumers that would unblock them.
	publishBytes, positionBytes, consumerBytes, otherBytes int
	// early holds the calls that arrived before the log was read.
	early []*call
	// pageKey is the last call that was answered with a page of an export. The answer to a poll could overtake that until pageDeadline.
	pageKey      callKey
	pageDeadline time.Duration
}

type callKey struct {
	gateway ident.Member
	id      uint64
}

// call is an unanswered request.
type call struct {
	server  *requestServer
	key     callKey
	request *proxypb.Request
	bytes   int
}

func newRequestServer(task *ownedTask) *requestServer {
	return &requestServer{task: task, publishes: newPublishQueue(task), pending: map[callKey]*call{}}
}

// start runs when the task's log has been read.
func (s *requestServer) start() {
	releaseClientEdge(s.task, steplog.ResultEdge)
	releaseClientEdge(s.task, steplog.DeadLetterEdge)
	for _, early := range s.early {
		s.executeCall(early)
	}
	s.early = nil
}

func (s *requestServer) handleRequest(from ident.Member, request *proxypb.Request) {
	c := &call{server: s, key: callKey{from, request.Id}, request: request, bytes: request.SizeVT() + requestOverheadBytes}
	if s.pending[c.key] != nil {
		c.sendReply(&proxypb.Reply{Outcome: proxypb.Outcome_OUTCOME_PENDING, Error: proxy.EncodeError(s.task.explainStall())})
		return
	}
	if env := s.task.env; c.key == s.pageKey && env.Clock.Now() < s.pageDeadline && env.Network.QueuedBytes(from.Name) > 0 {
		c.sendReply(&proxypb.Reply{Outcome: proxypb.Outcome_OUTCOME_PENDING})
		return
	}
	if request.Operation == nil {
		c.sendReply(&proxypb.Reply{})
		return
	}

	refusal := s.checkAdmission(*c.getByteCounter())
	s.pending[c.key] = c
	*c.getByteCounter() += c.bytes
	switch {
	case refusal != nil:
		c.fail(refusal)
	case s.task.writer == nil:
		s.early = append(s.early, c)
	default:
		s.executeCall(c)
	}
}

func (s *requestServer) checkAdmission(pendingBytes int) error {
	if pendingBytes >= maxPendingBytes {
		return errcode.New(errcode.Backpressure, "task %s has %d bytes of unanswered requests, limit %d", s.task.id, pendingBytes, maxPendingBytes)
	}
	if pendingBytes >= maxStalledBytes || s.task.supervisor.state == StateDataUnavailable {
		return s.task.explainStall()
	}
	return nil
}

func (s *requestServer) executeCall(c *call) {
	writer := s.task.writer
	switch operation := c.request.Operation.(type) {
	case *proxypb.Request_Publish:
		if err := s.task.checkSuspension(s.task.id); err != nil {
			c.fail(err)
			return
		}
		s.publishes.acceptPublish(c, operation.Publish)
	case *proxypb.Request_GetProducer:
		getProducer(s.task, c, operation.GetProducer)
	case *proxypb.Request_ForgetProducer:
		s.publishes.forgetQueued(operation.ForgetProducer)
		writer.Append(&steplogpb.Record{ForgottenProducer: operation.ForgetProducer})
		c.completeAfterCommit()
	case *proxypb.Request_ListProducersAfter:
		listProducers(s.task, c, operation.ListProducersAfter)
	case *proxypb.Request_DeleteProducers:
		deleteProducers(s.task, c, operation.DeleteProducers.GetNames())
	case *proxypb.Request_ReadState:
		readState(s.task, c, operation.ReadState)
	case *proxypb.Request_WriteState:
		writeState(s.task, c, operation.WriteState)
	case *proxypb.Request_OpenCursor:
		openCursor(s.task, c, operation.OpenCursor)
	case *proxypb.Request_SetCursor:
		setCursor(s.task, c, operation.SetCursor)
	}
}

func (c *call) getByteCounter() *int {
	switch request := c.request; {
	case request.GetPublish() != nil:
		return &c.server.publishBytes
	case request.GetGetProducer() != "":
		return &c.server.positionBytes
	case request.GetOpenCursor() != nil || request.GetSetCursor() != nil && !request.GetSetCursor().IsDeleted:
		return &c.server.consumerBytes
	}
	return &c.server.otherBytes
}

func (c *call) complete(reply *proxypb.Reply) {
	if s := c.server; reply.StatePage != nil {
		s.pageKey, s.pageDeadline = c.key, s.task.env.Clock.Now()+time.Duration(reply.SizeVT())*pageTimePerByte
	}
	reply.Outcome = proxypb.Outcome_OUTCOME_COMPLETE
	c.finish(reply)
}

// completeAfterCommit reports success when all records that are in the log now have committed.
func (c *call) completeAfterCommit() {
	c.server.task.writer.AfterCommit(func() { c.complete(&proxypb.Reply{}) })
}

func (c *call) fail(err error) { c.complete(&proxypb.Reply{Error: proxy.EncodeError(err)}) }

// failIfOwner reports an error that follows from the content of the log, unless a later owner has a longer one.
func (c *call) failIfOwner(err error) { c.server.task.confirmOwnership(func() { c.fail(err) }) }

// confirmOwnership runs callback once the log has committed, and its followers have confirmed after this call that the
// owner was not replaced. It appends no record, so that reading takes no disk space.
func (t *ownedTask) confirmOwnership(callback func()) {
	pendingCount := 2
	finishPart := func() {
		if pendingCount--; pendingCount == 0 {
			callback()
		}
	}
	t.log.ConfirmOwnership(finishPart)
	t.writer.AfterCommit(finishPart)
}

// requestResend makes the gateway send the request again, after those that precede it.
func (c *call) requestResend() { c.finish(&proxypb.Reply{}) }

func (c *call) finish(reply *proxypb.Reply) {
	delete(c.server.pending, c.key)
	*c.getByteCounter() -= c.bytes
	c.sendReply(reply)
}

func (c *call) sendReply(reply *proxypb.Reply) {
	task := c.server.task
	reply.Id = c.key.id
	envelope := &proxypb.Envelope{Task: uint64(task.id), Epoch: task.epoch, Body: &proxypb.Envelope_Reply{Reply: reply}}
	task.env.Network.Send(c.key.gateway.Name, platform.ServiceGateway, platform.ClassData, envelope)
}
