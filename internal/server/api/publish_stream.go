package api

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

const (
	// publishWindowBytes bounds a stream's uncommitted requests. Beyond it the node stops reading.
	publishWindowBytes   = 16 << 20
	messageOverheadBytes = 64
)

type publishSession struct {
	*session
	producer            string
	runID               uint64
	partitionCount      int
	window, rangeWindow *semaphore.Weighted
	// staged is nil unless the client has yet to be told.
	staged atomic.Pointer[stagedPrefix]

	receivedSequence atomic.Uint64
	committed        atomic.Pointer[committedBatch]
	// claimProducer belongs to the receiver. It runs with the first request, so that an idle stream is ready for a failover.
	claimProducer func() error
	// sentSequence belongs to the sender.
	sentSequence uint64
	// cancels belongs to the event loop, and is nil once the stream has ended.
	cancels map[*furrowv1.PublishStreamRequest]func()
}

// committedBatch is the outcome of a stream's latest batch.
type committedBatch struct {
	lastSequence uint64
	stored       gateway.ProducerPosition
}

func (s *server) PublishStream(
	ctx context.Context, stream *connect.BidiStream[furrowv1.PublishStreamRequest, furrowv1.PublishStreamResponse],
) error {
	first, err := stream.Receive()
	if err != nil {
		return err
	}
	if err := authorizeProducer(ctx, first.GetProducer()); err != nil {
		return err
	}
	pipeline, err := s.findPipelineByID(ctx, ident.PipelineID(first.GetTask().GetPipelineId()))
	if err != nil {
		return err
	}
	stageIndex, err := findSourceIndex(pipeline, first.GetTask().GetStage(), cmp.Or(first.GetTask(), &furrowv1.TaskReference{}).GroupIndex)
	if err != nil {
		return err
	}
	task, err := findTask(pipeline, pipeline.Spec.GetStages()[stageIndex].GetName(), first.GetTask().GetPartition())
	if err != nil {
		return err
	}
	p := &publishSession{
		session:        s.newSession(ctx, task, s.node.Gateway.SelectProducerNodes),
		producer:       first.GetProducer(),
		runID:          first.GetRunId(),
		partitionCount: int(pipeline.Spec.GetStages()[stageIndex].GetParallelism()),
		window:         semaphore.NewWeighted(publishWindowBytes),
		rangeWindow:    semaphore.NewWeighted(gateway.UploadWindowBytes),
		cancels:        map[*furrowv1.PublishStreamRequest]func(){},
	}
	p.claimProducer = sync.OnceValue(func() error { return s.claimProducer(p.ctx, task, p.producer, p.runID != 0) })
	p.committed.Store(&committedBatch{})
	s.loop.Post(func() { s.routePusher.addTracker(p.routes) })
	defer s.loop.Post(func() {
		s.routePusher.removeTracker(p.routes)
		p.cancelBatches()
	})
	return serveStream(p.session, stream, p, first, first.GetFollowsFailureTimeout())
}

func (p *publishSession) handleRequest(request *furrowv1.PublishStreamRequest) error {
	if err := p.claimProducer(); err != nil {
		return err
	}
	if request.GetRange() != nil && len(request.GetMessages()) > 0 {
		return errcode.New(errcode.InvalidArgument, "the request has both range and messages")
	} else if request.GetRange() != nil {
		return p.stageRange(request)
	}
	firstSequence, previousHash := request.GetPrevious().GetSequence()+1, request.GetPrevious().GetHash()
	messages, err := decodeMessages(firstSequence, request.GetMessages())
	if len(messages) == 0 {
		return err
	}
	for _, message := range messages { // A client without group_index may still have the partitions of a removed source.
		if expected := task.SelectPartition(message.Key, p.partitionCount); expected != p.task.Partition() {
			return errcode.New(errcode.Conflict, "key %.200q was sent to partition %d, expected partition %d of %d; the source stage may have been replaced",
				message.Key, p.task.Partition(), expected, p.partitionCount)
		}
	}
	windowBytes := int64(min(request.SizeVT()+len(messages)*messageOverheadBytes, publishWindowBytes))
	if err := p.window.Acquire(p.ctx, windowBytes); err != nil {
		return err
	}
	lastSequence := firstSequence + uint64(len(messages)) - 1
	p.receivedSequence.Store(max(p.receivedSequence.Load(), lastSequence))
	p.loop.Post(func() {
		if p.cancels == nil {
			return
		}
		done := func(stored gateway.ProducerPosition, err error) {
			delete(p.cancels, request)
			p.window.Release(windowBytes)
			p.finishBatch(&committedBatch{lastSequence, stored}, err)
		}
		p.cancels[request] = p.node.Gateway.PublishBatch(p.task, gateway.Batch{
			Producer: p.producer, FirstSequence: firstSequence, PreviousHash: &previousHash, Messages: messages, RunID: p.runID,
			ClientCell: request.GetClientCell(),
			OnProgress: func(stored gateway.ProducerPosition) {
				p.finishBatch(&committedBatch{min(stored.Sequence, lastSequence), stored}, nil)
			},
		}, done)
	})
	return nil
}

// finishBatch runs on the event loop. Acknowledgements are cumulative, so none may follow a failed batch.
func (p *publishSession) finishBatch(batch *committedBatch, err error) {
	if errors.Is(err, gateway.ErrLacksPayload) { // The next stream requests the offset.
		err = errcode.New(errcode.Unavailable, "task %s has lost a part of the staged payload", p.task)
	}
	if err != nil {
		p.fail(err)
	} else if p.ctx.Err() == nil && batch.lastSequence > p.committed.Load().lastSequence {
		p.committed.Store(batch)
		p.changed.notify()
	}
}

func (p *publishSession) cancelBatches() {
	for _, cancel := range p.cancels {
		cancel()
	}
	p.cancels = nil
}

func (p *publishSession) takeResponse(route *furrowv1.Route) (response *furrowv1.PublishStreamResponse, isEmpty bool) {
	response = &furrowv1.PublishStreamResponse{Route: route}
	if committed := p.committed.Load(); committed.lastSequence > p.sentSequence {
		p.sentSequence = committed.lastSequence
		response.AcknowledgedSequence, response.Stored = committed.lastSequence, encodePosition(committed.stored)
	}
	if staged := p.staged.Swap(nil); staged != nil {
		response.StagedSequence, response.StagedBytes = staged.sequence, uint32(staged.byteCount)
	}
	return response, response.GetAcknowledgedSequence() == 0 && response.GetStagedSequence() == 0
}

func (p *publishSession) isSettled() bool { return p.sentSequence >= p.receivedSequence.Load() }
