package api

import (
	"cmp"
	"context"
	"math"
	"sync/atomic"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/server/api/wire"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	maxStreamResponseBytes = 128 << 10
	// stageWindowBytes bounds what nodes read ahead for the streams of one consumer and stage.
	stageWindowBytes = 32 << 20
)

type consumeSession struct {
	*session
	// clientCell is a string.
	clientCell atomic.Value
	consumer   string
	output     gateway.Output
	results    *resultQueue
	// followsLayout means that the client reads the tasks that replace this one.
	followsLayout bool
	afterSequence *uint64
	// awaitsCursorIndex means that the client opened the stream before it had an index or a result. Another of its streams
	// may deliver results first, whose acknowledgement must wait for the index of this one.
	awaitsCursorIndex bool

	creditBytes       atomic.Int64
	requestedSequence atomic.Uint64
	receivedEpoch     atomic.Uint64
	durableSequence   atomic.Uint64
	// checkedRevision is the newest revision whose layout the client may receive. See mayReceiveLayout.
	checkedRevision atomic.Uint64
	// cursorChanged wakes commitCursor.
	cursorChanged signal

	// These belong to the sender.
	sentSequence      uint64
	hasSentRegistered bool
	hasSentCaughtUp   bool
	hasSentEnd        bool
	seenPipeline      *controlstate.Pipeline
	sentLayout        *furrowv1.PipelineLayout
	// clientCursorIndex is the cursor index that the client had before the current response, or 0.
	clientCursorIndex uint64
	checkingRevision  uint64
}

func (s *server) ConsumeStream(
	ctx context.Context, stream *connect.BidiStream[furrowv1.ConsumeStreamRequest, furrowv1.ConsumeStreamResponse],
) error {
	first, err := stream.Receive()
	if err != nil {
		return err
	}
	c, err := s.openConsumeSession(ctx, first)
	if err != nil {
		return err
	}
	defer c.results.unsubscribe()
	go c.commitCursor()
	return serveStream(c.session, stream, c, first, first.GetFollowsFailureTimeout())
}

func (s *server) openConsumeSession(ctx context.Context, first *furrowv1.ConsumeStreamRequest) (*consumeSession, error) {
	if err := authorizeConsumer(ctx, first.GetConsumer()); err != nil {
		return nil, err
	}
	pipeline, err := s.findPipelineByID(ctx, ident.PipelineID(first.GetTask().GetPipelineId()))
	if err != nil {
		return nil, err
	}
	task, err := findStreamTask(pipeline, first.GetTask(), first.GetDeadLetters())
	if err != nil {
		return nil, err
	}
	c := &consumeSession{
		consumer: first.GetConsumer(), output: selectOutput(first.GetDeadLetters()), cursorChanged: newSignal(), followsLayout: first.GetTask().GroupIndex != nil,
		afterSequence: first.AfterSequence, clientCursorIndex: first.GetCursorIndex(),
		awaitsCursorIndex: first.GetCursorIndex() == 0 && first.GetAcknowledgeSequence() == 0,
	}
	c.clientCell.Store(first.GetClientCell())
	c.session = s.newSession(ctx, task, func(task ident.TaskID) (preferred, fallback string) {
		return s.node.Gateway.SelectConsumerNodes(task, c.clientCell.Load().(string))
	})
	c.checkedRevision.Store(first.GetTask().GetLayoutRevision())
	windowBytes := stageWindowBytes / max(1, int(pipeline.Spec.GetStages()[task.StageIndex()].GetParallelism()))
	history := gateway.ConsumerHistory{CursorIndex: first.GetCursorIndex(), ReceivedEpoch: first.GetReceivedEpoch()}
	c.results = s.subscribe(task, c.output, c.consumer, first.GetScope(), history, first.AfterSequence, windowBytes, 0, false, c.changed, c.fail,
		gateway.RangeOptions{AcceptsRanges: first.GetAcceptsRanges(), ResumeSequence: first.GetResumeSequence(), ResumeOffset: first.GetResumeOffset()})
	return c, nil
}

func (c *consumeSession) handleRequest(request *furrowv1.ConsumeStreamRequest) error {
	c.clientCell.Store(request.GetClientCell())
	if request.GetCreditBytes() > 0 {
		c.creditBytes.Add(int64(request.GetCreditBytes()))
		c.changed.notify()
	}
	if request.GetAcknowledgeSequence() > c.requestedSequence.Load() {
		c.receivedEpoch.Store(request.GetReceivedEpoch()) // In this order, it is never older than requestedSequence.
		c.requestedSequence.Store(request.GetAcknowledgeSequence())
		c.cursorChanged.notify()
	}
	return nil
}

// commitCursor has one acknowledgement outstanding at a time. Those that arrive meanwhile merge into the next.
func (c *consumeSession) commitCursor() {
	for {
		select {
		case <-c.cursorChanged:
		case <-c.ctx.Done():
			return
		}
		sequence := c.requestedSequence.Load()
		if sequence <= c.durableSequence.Load() || c.awaitsCursorIndex && !c.results.isRegistered() {
			continue
		}
		history := gateway.ConsumerHistory{CursorIndex: c.results.getCursorIndex(), ReceivedEpoch: c.receivedEpoch.Load()}
		err := c.awaitCompletion(c.ctx, func(done func(error)) func() {
			return c.node.Gateway.AcknowledgeCursor(c.task, c.output, c.consumer, history, sequence, done)
		})
		if err != nil {
			c.fail(err)
			return
		}
		c.durableSequence.Store(sequence)
		c.changed.notify()
	}
}

func (c *consumeSession) takeResponse(route *furrowv1.Route) (response *furrowv1.ConsumeStreamResponse, isEmpty bool) {
	response = &furrowv1.ConsumeStreamResponse{Route: route}
	var takenBytes int
	response.Results, takenBytes = c.results.takeResults(math.MaxInt, int(min(c.creditBytes.Load(), maxStreamResponseBytes)))
	if takenBytes > 0 {
		c.creditBytes.Add(-int64(takenBytes))
		c.changed.notify() // More results may be queued.
	}
	if !c.hasSentRegistered && c.results.isRegistered() {
		response.IsRegistered, response.CursorIndex, c.hasSentRegistered = true, c.results.getCursorIndex(), true
		c.cursorChanged.notify()
	}
	if !c.hasSentCaughtUp && c.results.hasCaughtUp() {
		response.HasCaughtUp, c.hasSentCaughtUp = true, true
	}
	durable := c.durableSequence.Load()
	if start := c.results.getStartSequence(); c.afterSequence != nil && start > *c.afterSequence { // It explains the gap to the client.
		durable = max(durable, start)
	}
	if durable > c.sentSequence {
		response.AcknowledgedSequence, c.sentSequence = durable, durable
	}
	if !c.hasSentEnd && c.results.hasEnded() {
		response.HasEnded, c.hasSentEnd = true, true
	}
	// The polled layout may predate the deletion, and a client subscribes to the successors only with the task's first response.
	if !wire.IsKeepalive(response) && c.results.isTaskDeleted() && c.loop.Call(c.ctx, c.routes.updateRoute) != nil {
		return &furrowv1.ConsumeStreamResponse{Route: route}, true
	}
	response.MissedCount, _ = c.results.takeMissedCount()
	response.Layout = c.takeLayout()
	c.clientCursorIndex = cmp.Or(c.clientCursorIndex, response.GetCursorIndex())
	return response, wire.IsKeepalive(response)
}

// takeLayout returns the pipeline's layout, if the client does not have it yet.
func (c *consumeSession) takeLayout() *furrowv1.PipelineLayout {
	pipeline := c.routes.pipeline.Load()
	if pipeline == c.seenPipeline || pipeline.Layout == nil && pipeline.Revision <= 1 || !c.mayReceiveLayout(pipeline.Revision) {
		return nil
	}
	c.seenPipeline = pipeline
	if err := checkOriginalOutput(pipeline, c.task.StageIndex(), c.output == gateway.OutputDeadLetters); err != nil && !c.followsLayout {
		c.fail(err)
	}
	layout := describeLayout(pipeline)
	if layout == nil { // An update may add a dead-letter output without changing the graph.
		layout = &furrowv1.PipelineLayout{Revision: pipeline.Revision, Groups: listTaskGroups(pipeline)}
	}
	if !proto.Equal(layout, c.sentLayout) {
		c.sentLayout = layout
		return layout
	}
	return nil
}

// mayReceiveLayout keeps a deleted consumer from subscribing to the tasks of a new revision. It starts a check of the
// cursor, without delaying keepalives, and returns false until that has ended.
func (c *consumeSession) mayReceiveLayout(revision uint64) bool {
	checked, cursorIndex := c.checkedRevision.Load(), c.clientCursorIndex
	switch failure := context.Cause(c.ctx); {
	case revision <= checked:
		return true
	case cursorIndex == 0 || !c.followsLayout:
		c.checkedRevision.Store(revision)
		return true
	case failure != nil: // If each stream to this task fails at once, the client must still learn of the others.
		return !isCursorRefusal(failure)
	case c.checkingRevision <= checked:
		c.checkingRevision = revision
		go func() {
			if err := c.checkCursor(c.ctx, c.task, c.output, c.consumer, cursorIndex); err != nil {
				c.fail(err)
			} else if c.ctx.Err() == nil {
				c.checkedRevision.Store(revision)
				c.changed.notify()
			}
		}()
	}
	return false
}

func (c *consumeSession) isSettled() bool { return c.sentSequence >= c.requestedSequence.Load() }
