// Package request receives the requests of gateways to one task, and sends their replies.
package request

import (
	"cmp"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/proxy"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/taskenv"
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

// Server answers the requests of gateways to one task. Every request is idempotent, so it remembers only those
// that it has yet to answer.
type Server struct {
	env     *taskenv.Env
	task    Task
	pending map[callKey]*Call
	// appender and execute are nil until Start.
	appender *steplog.Appender
	execute  func(*Call)
	// Calls that can wait for steps are counted apart, so that they cannot crowd out the consumers that would unblock them.
	publishBytes, positionBytes, consumerBytes, otherBytes int
	// early holds the calls that arrived before the log was read.
	early []*Call
	// pageKey is the last call that was answered with a page of an export. The answer to a poll could overtake that until pageDeadline.
	pageKey      callKey
	pageDeadline time.Duration
}

type callKey struct {
	gateway ident.Member
	id      uint64
}

// Task tells a Server whether requests can complete.
type Task interface {
	// ExplainStall returns why they cannot, or nil if they only have to wait their turn or a recovery.
	ExplainStall() error
	// HasLostData reports whether the task has stopped for the rest of its epoch.
	HasLostData() bool
}

// NewServer returns a Server that queues requests until Start.
func NewServer(env *taskenv.Env, task Task) *Server {
	return &Server{env: env, task: task, pending: map[callKey]*Call{}}
}

// Start passes the queued requests, and all later ones, to execute. It runs when the task's log has been read.
func (s *Server) Start(appender *steplog.Appender, execute func(*Call)) {
	s.appender, s.execute = appender, execute
	for _, early := range s.early {
		execute(early)
	}
	s.early = nil
}

// Call is an unanswered request.
type Call struct {
	server  *Server
	key     callKey
	Request *proxypb.Request
	// OnPoll, if not nil, runs whenever the gateway asks whether the call is still pending.
	OnPoll func()
	bytes  int
}

// HandleRequest answers or executes the request of a gateway.
func (s *Server) HandleRequest(from ident.Member, request *proxypb.Request) {
	c := &Call{server: s, key: callKey{from, request.Id}, Request: request, bytes: request.SizeVT() + requestOverheadBytes}
	if polled := s.pending[c.key]; polled != nil {
		c.sendReply(&proxypb.Reply{Outcome: proxypb.Outcome_OUTCOME_PENDING, Error: proxy.EncodeError(s.task.ExplainStall())})
		if polled.OnPoll != nil {
			polled.OnPoll()
		}
		return
	}
	if env := s.env; c.key == s.pageKey && env.Clock.Now() < s.pageDeadline && env.Network.QueuedBytes(from.Name) > 0 {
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
		c.Fail(refusal)
	case s.execute == nil:
		s.early = append(s.early, c)
	default:
		s.execute(c)
	}
}

func (s *Server) checkAdmission(pendingBytes int) error {
	if pendingBytes >= maxPendingBytes {
		return errcode.New(errcode.Backpressure, "task %s has %d bytes of unanswered requests, limit %d", s.env.ID, pendingBytes, maxPendingBytes)
	}
	if pendingBytes >= maxStalledBytes || s.task.HasLostData() {
		return s.task.ExplainStall()
	}
	return nil
}

func (c *Call) getByteCounter() *int {
	switch request := c.Request; {
	case request.GetPublish() != nil:
		return &c.server.publishBytes
	case request.GetGetProducer() != "" || request.GetClaimProducer() != "":
		return &c.server.positionBytes
	case request.GetOpenCursor() != nil || request.GetSetCursor() != nil && !request.GetSetCursor().IsDeleted:
		return &c.server.consumerBytes
	}
	return &c.server.otherBytes
}

// Complete answers c with reply.
func (c *Call) Complete(reply *proxypb.Reply) {
	if s := c.server; reply.StatePage != nil {
		s.pageKey, s.pageDeadline = c.key, s.env.Clock.Now()+time.Duration(reply.SizeVT())*pageTimePerByte
	}
	reply.Outcome = proxypb.Outcome_OUTCOME_COMPLETE
	c.finish(reply)
}

// ReportProgress sends reply without ending c.
func (c *Call) ReportProgress(reply *proxypb.Reply) {
	reply.Outcome = proxypb.Outcome_OUTCOME_PENDING
	c.sendReply(reply)
}

// CompleteAfterCommit reports success when all records that are in the log now have committed.
func (c *Call) CompleteAfterCommit() {
	c.server.appender.AfterCommit(func() { c.Complete(&proxypb.Reply{}) })
}

// Fail answers c with err.
func (c *Call) Fail(err error) { c.Complete(&proxypb.Reply{Error: proxy.EncodeError(err)}) }

// FailIfOwner reports an error that follows from the content of the log, unless a later owner has a longer one.
func (c *Call) FailIfOwner(err error) { c.server.appender.ConfirmOwnership(func() { c.Fail(err) }) }

// RequestResend makes the gateway send the request again, after those that precede it.
func (c *Call) RequestResend() { c.finish(&proxypb.Reply{}) }

// RequestPayload makes the gateway stage the payload of the request again, or report that its caller must.
func (c *Call) RequestPayload() { c.finish(&proxypb.Reply{LacksPayload: true}) }

func (c *Call) finish(reply *proxypb.Reply) {
	delete(c.server.pending, c.key)
	*c.getByteCounter() -= c.bytes
	c.sendReply(reply)
}

func (c *Call) sendReply(reply *proxypb.Reply) {
	env := c.server.env
	reply.Id = c.key.id
	envelope := &proxypb.Envelope{Task: uint64(env.ID), Epoch: env.Epoch, Body: &proxypb.Envelope_Reply{Reply: reply}}
	env.Network.Send(c.key.gateway.Name, platform.ServiceGateway, platform.ClassData, envelope)
}

// GetMaxStartIndex returns the start index of the newest producer or cursor to which c applies.
func (c *Call) GetMaxStartIndex() uint64 {
	nextIndex := c.server.appender.GetNextIndex()
	return min(cmp.Or(c.Request.MaxStartIndex, nextIndex), nextIndex)
}
