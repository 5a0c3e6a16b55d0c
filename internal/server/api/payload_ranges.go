package api

import (
	"cmp"
	"context"
	"math"
	"slices"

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
		Offset: int(min(encoded.GetOffset(), task.MaxMessageBytes+1)), Data: encoded.GetData(),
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
	if err := s.claimProducer(ctx, id, added.Producer, true); err != nil {
		return nil, err
	}
	return s.stageParts(ctx, added, func(part gateway.PayloadRange, done func(int, error)) func() {
		return s.node.Gateway.StageRange(id, part, done)
	})
}

func (s *server) StageSpoolPayload(
	ctx context.Context, request *connect.Request[furrowv1.StagePayloadRequest],
) (*connect.Response[furrowv1.StagePayloadResponse], error) {
	target := spool.Request{Pipeline: request.Msg.GetPipeline(), Producer: request.Msg.GetProducer(), PreviousHash: new(request.Msg.GetPreviousHash())}
	target.Claim = buildClaim(ctx, target.Producer)
	if err := cmp.Or(authorizeProducer(ctx, target.Producer), wire.ValidateMessage(request.Msg.GetKey(), 0)); err != nil {
		return nil, err
	}
	if err := s.resolveSpoolTarget(ctx, &target, request.Msg.GetPipelineId(), request.Msg.GetStage()); err != nil {
		return nil, err
	}
	return s.stageParts(ctx, decodeRange(target.Producer, request.Msg.GetRange()), func(part gateway.PayloadRange, done func(int, error)) func() {
		s.node.Spool.StageRange(target, request.Msg.GetKey(), part, done)
		return func() {}
	})
}

// stageParts passes added to stage in parts of gateway.MaxRangeBytes, all at once.
func (s *server) stageParts(
	ctx context.Context, added gateway.PayloadRange, stage func(gateway.PayloadRange, func(int, error)) (cancel func()),
) (*connect.Response[furrowv1.StagePayloadResponse], error) {
	if len(added.Data) > wire.MaxUnaryRangeBytes {
		return nil, errcode.New(errcode.InvalidArgument, "the range of message %d has %d bytes, limit %d", added.Sequence, len(added.Data), wire.MaxUnaryRangeBytes)
	}
	stagedBytes, err := awaitResult(ctx, s, func(done func(int, error)) func() {
		var cancels []func()
		var firstError error
		answerCount, maxStagedBytes := 0, 0
		for offset := 0; offset == 0 || offset < len(added.Data); offset += gateway.MaxRangeBytes {
			part := added
			part.Offset, part.Data = added.Offset+offset, added.Data[offset:min(len(added.Data), offset+gateway.MaxRangeBytes)]
			cancels = append(cancels, stage(part, func(stagedBytes int, err error) {
				maxStagedBytes, firstError = max(maxStagedBytes, stagedBytes), cmp.Or(firstError, err)
				if answerCount++; answerCount == len(cancels) {
					done(maxStagedBytes, firstError)
				}
			}))
		}
		return func() {
			for _, cancel := range slices.Backward(cancels) {
				cancel()
			}
		}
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
