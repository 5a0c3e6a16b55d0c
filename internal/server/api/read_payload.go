package api

import (
	"context"
	"math"
	"slices"

	"connectrpc.com/connect"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// maxPayloadResponseBytes bounds the ranges that have arrived, and that one response of ReadPayload combines.
const maxPayloadResponseBytes = 256 << 10

func (s *server) ReadPayload(
	ctx context.Context, request *connect.Request[furrowv1.ReadPayloadRequest], stream *connect.ServerStream[furrowv1.ReadPayloadResponse],
) error {
	read := request.Msg
	task, err := s.findResultTask(ctx, read)
	if err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	changed, history := newSignal(), gateway.ConsumerHistory{CursorIndex: read.GetCursorIndex(), ReceivedEpoch: read.GetEpoch()}
	ranges := gateway.RangeOptions{AcceptsRanges: true, ResumeSequence: read.GetSequence(), ResumeOffset: read.GetOffset()}
	queue := s.subscribe(task, selectOutput(read.GetDeadLetters()), read.GetConsumer(), furrowv1.ConsumerScope_CONSUMER_SCOPE_UNSPECIFIED, history,
		new(read.GetSequence()-1), math.MaxInt, 0, false, changed, fail, ranges)
	defer queue.unsubscribe()

	for offset := int(read.GetOffset()); ; {
		results, _ := queue.takeResults(math.MaxInt, maxPayloadResponseBytes)
		data, isLast, err := joinRanges(read, results, offset)
		if err == nil && len(data) > 0 {
			offset, err = offset+len(data), stream.Send(&furrowv1.ReadPayloadResponse{Data: data})
		}
		switch {
		case err != nil || isLast:
			return err
		case len(results) > 0:
			continue
		case queue.hasCaughtUp():
			return newMissingResultError(read)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (s *server) findResultTask(ctx context.Context, read *furrowv1.ReadPayloadRequest) (ident.TaskID, error) {
	if err := authorizeConsumer(ctx, read.GetConsumer()); err != nil {
		return 0, err
	}
	if read.GetSequence() == 0 || read.GetEpoch() == 0 || read.GetCursorIndex() == 0 {
		return 0, errcode.New(errcode.InvalidArgument, "sequence, epoch and cursor_index are %d, %d and %d; expected those of a response of Fetch",
			read.GetSequence(), read.GetEpoch(), read.GetCursorIndex())
	}
	pipeline, err := s.findBoundPipeline(ctx, read.GetPipeline(), read.GetPipelineId())
	if err != nil {
		return 0, err
	}
	tasks, err := listOutputTasks(pipeline, read.GetStage(), read.GetDeadLetters())
	if err != nil {
		return 0, err
	}
	index := slices.IndexFunc(tasks, func(task ident.TaskID) bool {
		return gateway.IsResultID(read.GetResultId(), task, selectOutput(read.GetDeadLetters()), read.GetSequence())
	})
	if index < 0 {
		return 0, newMissingResultError(read)
	}
	return tasks[index], nil
}

// joinRanges returns the bytes from offset that results have of the payload that read names, and whether they end it.
func joinRanges(read *furrowv1.ReadPayloadRequest, results []*furrowv1.Result, offset int) (data []byte, isLast bool, _ error) {
	var ranges [][]byte
	for _, result := range results {
		payload, knownBytes := result.GetPayload(), offset-int(result.GetPayloadOffset())
		if result.GetId() != read.GetResultId() || result.GetEpoch() != read.GetEpoch() {
			return nil, false, newMissingResultError(read)
		} else if knownBytes < 0 {
			return nil, false, errcode.New(errcode.Unavailable, "a range of result %s starts at offset %d, expected %d", result.GetId(), offset-knownBytes, offset)
		}
		added := payload[min(knownBytes, len(payload)):]
		ranges, offset = append(ranges, added), offset+len(added)
		if isLast = int(result.GetPayloadOffset())+len(payload) >= int(result.GetPayloadBytes()); isLast {
			break
		}
	}
	return slices.Concat(ranges...), isLast, nil
}

func newMissingResultError(read *furrowv1.ReadPayloadRequest) error {
	return errcode.New(errcode.Conflict, "result %.200q of epoch %d is not among the unacknowledged results of consumer %q",
		read.GetResultId(), read.GetEpoch(), read.GetConsumer())
}
