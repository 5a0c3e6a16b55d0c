package api

import (
	"context"
	"crypto/rand"
	"math"
	"slices"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/server/api/wire"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

const maxRequestMessageCount = 10_000

func (s *server) Publish(
	ctx context.Context, request *connect.Request[furrowv1.PublishRequest],
) (*connect.Response[furrowv1.PublishResponse], error) {
	producer, firstSequence := request.Msg.GetProducer(), request.Msg.GetFirstSequence()
	isAnonymous := producer == "" && firstSequence == 0
	if isAnonymous {
		producer, firstSequence = rand.Text(), 1
	}
	if err := wire.ValidateName("producer", producer); err != nil {
		return nil, err
	}
	messages, err := decodeMessages(firstSequence, request.Msg.GetMessages())
	if err != nil {
		return nil, err
	}
	tasks, err := s.findSourceTasks(ctx, request.Msg.GetPipeline(), request.Msg.GetStage())
	if err != nil {
		return nil, err
	}
	batches := map[ident.TaskID][]gateway.Message{}
	for _, message := range messages {
		id := tasks[task.SelectPartition(message.Key, len(tasks))]
		batches[id] = append(batches[id], message)
	}
	if !isAnonymous && len(batches) > 1 {
		return nil, errcode.New(errcode.InvalidArgument,
			"first_sequence counts the messages of one partition, but the keys select %d partitions", len(batches))
	}

	var group errgroup.Group
	for id, batch := range batches {
		group.Go(func() error {
			if isAnonymous {
				defer s.loop.Post(func() { s.node.Gateway.ForgetProducer(id, producer) })
			}
			return s.awaitCompletion(ctx, func(done func(error)) func() {
				return s.node.Gateway.Publish(id, producer, firstSequence, getKnownPreviousHash(firstSequence), batch, done)
			})
		})
	}
	return buildResponse(&furrowv1.PublishResponse{AcknowledgedCount: uint32(len(messages))}, group.Wait())
}

// getKnownPreviousHash returns the running hash before firstSequence, which a node knows only for the first message.
func getKnownPreviousHash(firstSequence uint64) *uint64 {
	if firstSequence == 1 {
		return new(uint64(0))
	}
	return nil
}

// decodeMessages validates a batch.
func decodeMessages(firstSequence uint64, encoded []*furrowv1.Message) ([]gateway.Message, error) {
	if firstSequence == 0 || firstSequence > math.MaxInt64 {
		return nil, errcode.New(errcode.InvalidArgument, "first_sequence %d is not between 1 and 2^63-1", firstSequence)
	}
	if len(encoded) > maxRequestMessageCount {
		return nil, errcode.New(errcode.TooLarge, "%d messages exceed the limit of %d per request", len(encoded), maxRequestMessageCount)
	}
	messages := make([]gateway.Message, len(encoded))
	for index, message := range encoded {
		if err := wire.ValidateMessage(message.GetKey(), message.GetPayload()); err != nil {
			return nil, err
		}
		messages[index] = gateway.Message{Key: message.GetKey(), Payload: message.GetPayload()}
	}
	return messages, nil
}

// findProducerTasks is findSourceTasks for a request that names a producer.
func (s *server) findProducerTasks(ctx context.Context, producer, pipelineName, stageName string) ([]ident.TaskID, error) {
	if err := wire.ValidateName("producer", producer); err != nil {
		return nil, err
	}
	return s.findSourceTasks(ctx, pipelineName, stageName)
}

// findSourceTasks returns the tasks of a source stage, indexed by partition.
func (s *server) findSourceTasks(ctx context.Context, pipelineName, stageName string) ([]ident.TaskID, error) {
	pipeline, err := s.findPipeline(ctx, pipelineName)
	if err != nil {
		return nil, err
	}
	stageIndex, err := wire.SelectSource(pipeline.Spec, stageName)
	if err != nil {
		return nil, err
	}
	return listTasks(pipeline, stageIndex), nil
}

func (s *server) GetProducer(
	ctx context.Context, request *connect.Request[furrowv1.GetProducerRequest],
) (*connect.Response[furrowv1.GetProducerResponse], error) {
	producer := request.Msg.GetProducer()
	tasks, err := s.findProducerTasks(ctx, producer, request.Msg.GetPipeline(), request.Msg.GetStage())
	if err != nil {
		return nil, err
	}
	positions := make([]*furrowv1.ProducerPosition, len(tasks))
	group, ctx := errgroup.WithContext(ctx)
	for partition, id := range tasks {
		group.Go(func() error {
			position, err := awaitResult(ctx, s, func(done func(gateway.ProducerPosition, error)) func() {
				return s.node.Gateway.GetProducerPosition(id, producer, done)
			})
			positions[partition] = &furrowv1.ProducerPosition{Sequence: position.Sequence, Hash: position.Hash}
			return err
		})
	}
	return buildResponse(&furrowv1.GetProducerResponse{Positions: positions}, group.Wait())
}

func (s *server) ForgetProducer(
	ctx context.Context, request *connect.Request[furrowv1.ForgetProducerRequest],
) (*connect.Response[furrowv1.ForgetProducerResponse], error) {
	producer := request.Msg.GetProducer()
	tasks, err := s.findProducerTasks(ctx, producer, request.Msg.GetPipeline(), request.Msg.GetStage())
	if err != nil {
		return nil, err
	}
	tasks = slices.DeleteFunc(tasks, func(id ident.TaskID) bool {
		return !slices.Contains(request.Msg.GetPartitions(), uint32(id.Partition()))
	})
	return buildResponse(&furrowv1.ForgetProducerResponse{}, s.loop.Call(ctx, func() {
		for _, id := range tasks {
			s.node.Gateway.ForgetProducer(id, producer)
		}
	}))
}
