package api

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"
	"unicode/utf8"

	"connectrpc.com/connect"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/metadata"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/dataplane/spool"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	defaultLocalResultCount = 100
	maxLocalWait            = time.Minute
)

func (s *server) FetchLocal(ctx context.Context, request *connect.Request[furrowv1.FetchLocalRequest]) (*connect.Response[furrowv1.FetchLocalResponse], error) {
	consumer, err := s.findLocalConsumer(ctx, request.Msg.GetConsumer())
	if err == nil && request.Msg.GetAfterId() == "" {
		err = s.awaitCompletion(ctx, func(done func(error)) func() {
			s.node.Spool.OpenLocalConsumer(consumer, done)
			return nil
		})
	}
	if err != nil {
		return nil, err
	}
	waitCtx, wait := ctx, min(time.Duration(request.Msg.GetWaitMs())*time.Millisecond, maxLocalWait)
	if wait > 0 {
		var cancel func()
		waitCtx, cancel = context.WithTimeout(ctx, wait)
		defer cancel()
	}
	maxCount := int(min(cmp.Or(request.Msg.GetMaxCount(), defaultLocalResultCount), maxRequestMessageCount))
	var rangeOffset *uint32
	if request.Msg.GetAcceptsRanges() {
		rangeOffset = new(request.Msg.GetPayloadOffset())
	}
	results, err := awaitResult(waitCtx, s, func(done func([]spool.LocalResult, error)) func() {
		return s.node.Spool.FetchLocal(consumer, request.Msg.GetAfterId(), maxCount, rangeOffset, wait > 0, done)
	})
	if errors.Is(err, context.DeadlineExceeded) {
		err = ctx.Err()
	}
	response := &furrowv1.FetchLocalResponse{PipelineId: uint64(consumer.PipelineID), Stage: consumer.Stage}
	for _, result := range results {
		encoded := &furrowv1.LocalResult{Id: result.ID, Key: result.Key, Payload: result.Payload, PayloadBytes: result.PayloadBytes, IsProvisional: true}
		eventTime, headers := metadata.Decode(result.Metadata)
		encoded.EventTimeUnixNs, encoded.Headers = metadata.EncodeTime(eventTime), headers
		if !utf8.ValidString(result.Key) {
			encoded.Key, encoded.BinaryKey = "", []byte(result.Key)
		}
		response.Results = append(response.Results, encoded)
	}
	return buildResponse(response, err)
}

func (s *server) AcknowledgeLocal(
	ctx context.Context, request *connect.Request[furrowv1.AcknowledgeLocalRequest],
) (*connect.Response[furrowv1.AcknowledgeLocalResponse], error) {
	return buildResponse(&furrowv1.AcknowledgeLocalResponse{}, s.changeLocalCursor(ctx, request.Msg.GetConsumer(), func(consumer spool.LocalConsumer, done func(error)) {
		s.node.Spool.AcknowledgeLocal(consumer, request.Msg.GetResultId(), done)
	}))
}

func (s *server) DeleteLocalConsumer(
	ctx context.Context, request *connect.Request[furrowv1.DeleteLocalConsumerRequest],
) (*connect.Response[furrowv1.DeleteLocalConsumerResponse], error) {
	return buildResponse(&furrowv1.DeleteLocalConsumerResponse{}, s.changeLocalCursor(ctx, request.Msg.GetConsumer(), s.node.Spool.DeleteLocalConsumer))
}

func (s *server) changeLocalCursor(ctx context.Context, named *furrowv1.LocalConsumer, change func(spool.LocalConsumer, func(error))) error {
	consumer, err := s.findLocalConsumer(ctx, named)
	if err != nil {
		return err
	}
	return s.awaitCompletion(ctx, func(done func(error)) func() {
		change(consumer, done)
		return nil
	})
}

// findLocalConsumer also answers on a node that has not joined since its start.
func (s *server) findLocalConsumer(ctx context.Context, named *furrowv1.LocalConsumer) (consumer spool.LocalConsumer, err error) {
	if err := authorizeConsumer(ctx, named.GetName()); err != nil {
		return consumer, err
	}
	pipeline, err := s.findStoredPipeline(ctx, named.GetPipeline(), named.GetPipelineId())
	if err != nil {
		return consumer, err
	}
	consumer = spool.LocalConsumer{PipelineID: pipeline.ID, Pipeline: named.GetPipeline(), Name: named.GetName(), IsDeadLetters: named.GetDeadLetters()}
	if consumer.Stage, err = selectLocalOutput(spec.GetDefinition(pipeline.Spec), named.GetStage(), named.GetDeadLetters()); err == nil {
		return consumer, nil
	}
	// A cursor outlives the update that ends its kind of output, and must remain readable and deletable.
	consumer.Stage = named.GetStage()
	if callErr := s.loop.Call(ctx, func() {
		if s.node.Spool.HasLocalCursor(consumer) {
			err = nil
		}
	}); callErr != nil {
		return spool.LocalConsumer{}, callErr
	}
	return consumer, err
}

// selectLocalOutput returns the per-node stage whose uploaded outputs, or dead letters, a local consumer reads. stageName may be
// empty if there is only one.
func selectLocalOutput(definition *furrowv1.PipelineSpec, stageName string, deadLetters bool) (string, error) {
	kind := "results or a replicated reader"
	if deadLetters {
		kind = "on_failure: dead_letter"
	}
	var names []string
	for index, stage := range definition.GetStages() {
		readers := spec.ListReaders(definition, index)
		isUploaded := len(readers) == 0 || slices.ContainsFunc(readers, func(reader int) bool { return !spec.IsPerNode(definition.GetStages()[reader]) })
		if spec.IsPerNode(stage) && (deadLetters && spec.HasDeadLetters(stage) || !deadLetters && isUploaded) {
			names = append(names, stage.GetName())
		}
	}
	switch {
	case len(names) == 0:
		return "", errcode.New(errcode.NotFound, "pipeline %q has no stage with placement: per_node and %s", definition.GetName(), kind)
	case stageName == "" && len(names) == 1:
		return names[0], nil
	case stageName == "":
		return "", errcode.New(errcode.InvalidArgument, "stage is required: pipeline %q has the per-node stages %q", definition.GetName(), names)
	case !slices.Contains(names, stageName):
		return "", errcode.New(errcode.NotFound, "stage %.200q is not a stage with placement: per_node and %s; expected one of %q", stageName, kind, names)
	}
	return stageName, nil
}
