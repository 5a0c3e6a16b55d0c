package gateway

import (
	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/proxy"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// subscriptionBytes is the credit of a Subscription.
const subscriptionBytes = 1 << 20

// Output selects what a consumer reads.
type Output steplog.Edge

// The outputs of a task that clients can read.
const (
	OutputResults     = Output(steplog.ResultEdge)
	OutputDeadLetters = Output(steplog.DeadLetterEdge)
)

// Result is a committed output of a final stage, or a dead letter.
type Result struct {
	// Sequence counts the task's results, or its dead letters, from 1.
	Sequence uint64
	ID, Key  string
	Payload  []byte
	// Metadata is an encoding of package metadata.
	Metadata []byte
	// Epoch is the epoch of the instance that emitted the result.
	Epoch uint64
	// PayloadBytes, if not 0, is the size of a payload of which Payload is only the range at PayloadOffset. See RangeOptions.
	PayloadBytes, PayloadOffset uint32
}

// IsComplete is false for a range of a payload that is not the last.
func (r Result) IsComplete() bool { return int(r.PayloadOffset)+len(r.Payload) >= int(r.PayloadBytes) }

// RangeOptions lets a Subscription pass on a large result without holding all of it.
type RangeOptions struct {
	// AcceptsRanges allows several Results for one payload.
	AcceptsRanges bool
	// A payload of up to MaxWholeBytes is one Result nevertheless.
	MaxWholeBytes int
	// The first ResumeOffset bytes may be omitted if the first result has ResumeSequence.
	ResumeSequence uint64
	ResumeOffset   uint32
}

// Size returns the credit that the result uses until it is passed to Subscription.Release.
func (r Result) Size() int {
	return steplog.Message{Key: r.Key, Payload: r.Payload, Metadata: r.Metadata}.Size()
}

// FormatResultIDPrefix returns the ID of a task's results without their sequence number.
func FormatResultIDPrefix(task ident.TaskID, output Output) string {
	return string(steplog.NewMessageIDPrefix(task, steplog.Edge(output)))
}

// IsResultID reports whether id belongs to a result with the given sequence number, in any cluster generation.
func IsResultID(id string, task ident.TaskID, output Output, sequence uint64) bool {
	return id == steplog.NewMessageIDPrefix(task, steplog.Edge(output)).FormatID(sequence, steplog.ParseIDEpoch(id))
}

// ConsumerHistory is what a consumer knows from earlier subscriptions. A request fails with CONFLICT if the task contradicts a field that is not 0.
type ConsumerHistory struct {
	// CursorIndex is a result of Subscription.CursorIndex. That cursor must not have been deleted.
	CursorIndex uint64
	// ReceivedEpoch is the highest epoch of the received results. A forced recovery must not have replaced them.
	ReceivedEpoch uint64
}

// Subscription is a consumer's stream of results from one task.
type Subscription struct {
	// OnOpen, if set, runs before the first delivery, when the consumer's cursor has committed. The results follow startSequence.
	OnOpen func(startSequence uint64)
	// OnMissed, if set, runs when MissedCount rises after OnOpen.
	OnMissed func()
	// OnProgress, if set, runs when the owner has sent something, but not the end of a result.
	OnProgress func()
	// WindowBytes may be lowered until the cursor is open.
	WindowBytes int
	// MaxCount may be set until then too. If it is not 0, the owner need not send more results than that.
	MaxCount int
	// IsDeferred may be set until the cursor is open. If results are waiting then, none is transferred before Resume.
	IsDeferred bool
	// RangeOptions may be set until then too.
	RangeOptions

	control     proxy.Control
	task        ident.TaskID
	idPrefix    steplog.MessageIDPrefix
	deliver     func(results []Result, endSequence uint64, err error)
	endSequence uint64
	missedCount uint64
	noticeIndex uint64
	cursorIndex uint64
	cancelOpen  func()
	hasEnded    bool
	// startDeferred is set while the subscription waits for Resume.
	startDeferred func()
	// transfer is nil until the consumer's cursor is open, and after the subscription has ended.
	transfer *resultTransfer
}

// Consume registers a consumer durably, and delivers a task's results after afterSequence, or after the consumer's
// cursor if that is nil, or if the consumer has itself released later ones.
// A new consumer's cursor precedes the oldest result that is not acknowledged by all others.
//
// endSequence is the last result that is known to be committed. results is empty only with an error, which ends the
// subscription, in the first call if no result is waiting, and when HasEnded becomes true.
func (g *Gateway) Consume(task ident.TaskID, output Output, consumer string, afterSequence *uint64, deliver func(results []Result, endSequence uint64, err error)) *Subscription {
	return g.ConsumeWithScope(task, output, consumer, furrowv1.ConsumerScope_CONSUMER_SCOPE_UNSPECIFIED, ConsumerHistory{}, afterSequence, deliver)
}

// ConsumeWithScope is Consume for a consumer whose scope and history are known.
func (g *Gateway) ConsumeWithScope(
	task ident.TaskID, output Output, consumer string, scope furrowv1.ConsumerScope, history ConsumerHistory, afterSequence *uint64,
	deliver func([]Result, uint64, error),
) *Subscription {
	edge := steplog.Edge(output)
	s := &Subscription{control: g.control, task: task, idPrefix: steplog.NewMessageIDPrefix(task, edge), deliver: deliver, WindowBytes: subscriptionBytes}
	if err := checkName("consumer", consumer); err != nil {
		s.cancelOpen = g.failLater(err, s.fail)
		return s
	}
	open := &proxypb.OpenCursor{Edge: uint32(edge), Consumer: consumer, Scope: scope}
	if pipeline, found := g.control.State().Pipeline(task.Pipeline()); found {
		open.Revision = pipeline.Revision
	}
	if afterSequence != nil {
		open.AfterSequence = new(*afterSequence)
	}
	content := &proxypb.Request{MaxStartIndex: history.CursorIndex, ReceivedEpoch: history.ReceivedEpoch, Operation: &proxypb.Request_OpenCursor{OpenCursor: open}}
	s.cancelOpen = g.sendRequest(task, content, func(reply *proxypb.Reply, err error) {
		if err != nil {
			s.fail(err)
			return
		}
		start := steplog.DecodePosition(reply.Position)
		s.endSequence, s.cursorIndex = reply.EndSequence, reply.CursorIndex
		s.recordMissedCount(g, open, reply)
		if s.OnOpen != nil {
			s.OnOpen(start.Sequence)
		}
		if s.IsDeferred && start.Sequence < s.endSequence {
			s.startDeferred = func() { s.startTransfer(g, edge, start) }
		} else {
			s.startTransfer(g, edge, start)
		}
	})
	return s
}

func (s *Subscription) startTransfer(g *Gateway, edge steplog.Edge, start steplog.Position) {
	s.transfer = g.openTransfer(s.task, edge, start, s)
	if received := s.transfer.messages; len(received) > 0 {
		s.receiveBatch(proxy.Batch{Messages: received})
	} else if start.Sequence == s.endSequence {
		s.deliver(nil, s.endSequence, nil)
	}
}

// Resume clears IsDeferred. It may deliver results before it returns.
func (s *Subscription) Resume() {
	start := s.startDeferred
	if s.IsDeferred, s.startDeferred = false, nil; start != nil {
		start()
	}
}

// CursorIndex returns a log index at which the consumer's cursor existed. It is valid from OnOpen.
func (s *Subscription) CursorIndex() uint64 { return s.cursorIndex }

// HasEnded reports whether the last result of a retired task has been delivered.
func (s *Subscription) HasEnded() bool { return s.hasEnded }

// Release grants credit for results of the given total Size, which the caller has passed on.
func (s *Subscription) Release(bytes int) {
	if s.transfer != nil {
		s.transfer.preventReuse()
		s.transfer.stream.GrantCredit(bytes)
	}
}

// Close ends the subscription. The consumer stays registered.
func (s *Subscription) Close() {
	s.cancelOpen()
	s.startDeferred = nil
	if s.transfer != nil {
		s.transfer.close()
		s.transfer = nil
	}
}

// Suspend is Close for a caller that will subscribe again. If it has released no result, a slow transfer continues meanwhile.
func (s *Subscription) Suspend() {
	if s.transfer != nil && s.transfer.retainIfSlow(s.endSequence) {
		s.transfer = nil
	}
	s.Close()
}

func (s *Subscription) receiveBatch(batch proxy.Batch) {
	switch {
	case batch.Err != nil:
		s.fail(batch.Err)
	case batch.TrimmedSequence != 0:
		s.fail(errcode.New(errcode.Conflict, "task %s has trimmed the results up to sequence %d, which all its consumers acknowledged",
			s.task, batch.TrimmedSequence))
	case len(batch.Messages) > 0 || s.transfer.stream.HasEnded() && !s.hasEnded:
		s.hasEnded = s.transfer.stream.HasEnded()
		results := make([]Result, len(batch.Messages))
		for index, message := range batch.Messages {
			id := s.idPrefix.FormatID(message.Sequence, message.Epoch)
			results[index] = Result{Sequence: message.Sequence, ID: id, Key: message.Key, Payload: message.Payload, Metadata: message.Metadata, Epoch: message.Epoch}
			results[index].PayloadBytes, results[index].PayloadOffset = message.PayloadBytes, message.PayloadOffset
		}
		s.endSequence = max(s.endSequence, s.transfer.stream.EndSequence())
		s.deliver(results, s.endSequence, nil)
	case s.OnProgress != nil:
		s.OnProgress()
	}
}

func (s *Subscription) fail(err error) {
	s.Close()
	if s.control.State().IsTaskDeleted(s.task) {
		s.hasEnded, err = true, nil
	}
	s.deliver(nil, s.endSequence, err)
}

// Acknowledge moves a consumer's cursor forward to sequence. done(nil) means that the cursor has committed.
func (g *Gateway) Acknowledge(task ident.TaskID, output Output, consumer string, sequence uint64, done func(error)) (cancel func()) {
	return g.AcknowledgeCursor(task, output, consumer, ConsumerHistory{}, sequence, done)
}

// AcknowledgeCursor is Acknowledge for a consumer whose history is known.
func (g *Gateway) AcknowledgeCursor(
	task ident.TaskID, output Output, consumer string, history ConsumerHistory, sequence uint64, done func(error),
) (cancel func()) {
	position := &steplogpb.Position{Sequence: sequence}
	return g.setCursor(task, &steplogpb.Cursor{Edge: uint32(output), Consumer: consumer, Position: position}, history.CursorIndex, history.ReceivedEpoch, done)
}

// DeleteConsumer removes a consumer's cursor, so that it retains no results while other consumers exist. maxStartIndex,
// if not 0, is a result of ReadNextIndex, and exempts a cursor that was created later.
func (g *Gateway) DeleteConsumer(task ident.TaskID, output Output, consumer string, maxStartIndex uint64, done func(error)) (cancel func()) {
	return g.setCursor(task, &steplogpb.Cursor{Edge: uint32(output), Consumer: consumer, IsDeleted: true}, maxStartIndex, 0, done)
}

func (g *Gateway) setCursor(task ident.TaskID, cursor *steplogpb.Cursor, maxStartIndex, receivedEpoch uint64, done func(error)) (cancel func()) {
	if err := checkName("consumer", cursor.Consumer); err != nil {
		return g.failLater(err, done)
	}
	content := &proxypb.Request{MaxStartIndex: maxStartIndex, ReceivedEpoch: receivedEpoch, Operation: &proxypb.Request_SetCursor{SetCursor: cursor}}
	return g.sendRequest(task, content, func(_ *proxypb.Reply, err error) {
		if g.control.State().IsTaskDeleted(task) { // All its results were acknowledged.
			err = nil
		}
		done(err)
	})
}
