package api

import (
	"cmp"
	"context"
	"math"

	"connectrpc.com/connect"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/spool"
	"furrow.example/furrow/internal/server/api/wire"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

// rangeOverheadBytes makes empty ranges count against a stream's window.
const rangeOverheadBytes = 4 << 10

func decodeStagedPayload(encoded *furrowv1.StagedPayload) gateway.StagedPayload {
	return gateway.StagedPayload{Size: int(min(encoded.GetSize(), math.MaxInt32)), Checksum: encoded.GetChecksum()}
}

func decodeRange(producer string, encoded *furrowv1.PayloadRange) gateway.PayloadRange {
	return gateway.PayloadRange{
		StagedPayload: decodeStagedPayload(encoded.GetPayload()), Producer: producer, Sequence: encoded.GetSequence(),
		Offset: int(min(encoded.GetOffset(), math.MaxInt32)), Data: encoded.GetData(),
	}
}

func (s *server) StagePayload(
	ctx context.Context, request *connect.Request[furrowv1.StagePayloadRequest],
) (*connect.Response[furrowv1.StagePayloadResponse], error) {
	_, tasks, err := s.findProducerTasks(ctx, request.Msg, request.Msg.GroupIndex)
	if err != nil {
		return nil, err
	}
	id, added := tasks[task.SelectPartition(request.Msg.GetKey(), len(tasks))], decodeRange(request.Msg.GetProducer(), request.Msg.GetRange())
	stagedBytes, err := awaitResult(ctx, s, func(done func(int, error)) func() { return s.node.Gateway.StageRange(id, added, done) })
	return buildResponse(&furrowv1.StagePayloadResponse{StagedBytes: uint32(stagedBytes)}, err)
}

func (s *server) StageSpoolPayload(
	ctx context.Context, request *connect.Request[furrowv1.StagePayloadRequest],
) (*connect.Response[furrowv1.StagePayloadResponse], error) {
	target := spool.Request{Pipeline: request.Msg.GetPipeline(), Producer: request.Msg.GetProducer(), PreviousHash: new(request.Msg.GetPreviousHash())}
	if err := cmp.Or(authorizeProducer(ctx, target.Producer), wire.ValidateMessage(request.Msg.GetKey(), 0)); err != nil {
		return nil, err
	}
	if err := s.resolveSpoolTarget(ctx, &target, request.Msg.GetPipelineId(), request.Msg.GetStage()); err != nil {
		return nil, err
	}
	stagedBytes, err := awaitResult(ctx, s, func(done func(int, error)) func() {
		s.node.Spool.StageRange(target, request.Msg.GetKey(), decodeRange(target.Producer, request.Msg.GetRange()), done)
		return nil
	})
	return buildResponse(&furrowv1.StagePayloadResponse{StagedBytes: uint32(stagedBytes)}, err)
}

// stagedPrefix is what a task has of the payload of one message.
type stagedPrefix struct {
	sequence  uint64
	byteCount int
}

// stageRange answers the client only if it has asked for the offset, or can skip a part of the payload.
func (p *publishSession) stageRange(request *furrowv1.PublishStreamRequest) error {
	added := decodeRange(p.producer, request.GetRange())
	windowBytes := int64(min(len(added.Data), gateway.MaxRangeBytes) + rangeOverheadBytes)
	if err := p.rangeWindow.Acquire(p.ctx, windowBytes); err != nil {
		return err
	}
	p.loop.Post(func() {
		if p.cancels == nil {
			return
		}
		p.cancels[request] = p.node.Gateway.StageRange(p.task, added, func(stagedBytes int, err error) {
			delete(p.cancels, request)
			p.rangeWindow.Release(windowBytes)
			switch end := added.Offset + len(added.Data); {
			case err != nil:
				p.fail(err)
			case stagedBytes < end:
				p.fail(errcode.New(errcode.Unavailable, "task %s has %d bytes of the payload of message %d, expected %d", p.task, stagedBytes, added.Sequence, end))
			case stagedBytes > end || len(added.Data) == 0:
				p.staged.Store(&stagedPrefix{added.Sequence, stagedBytes})
				p.changed.notify()
			}
		})
	})
	return nil
}
