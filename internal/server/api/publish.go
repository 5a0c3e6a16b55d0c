package api

import (
	"cmp"
	"context"
	"math"
	"slices"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/metadata"
	"furrow.example/furrow/internal/model/producerhash"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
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
		producer, firstSequence = wire.DrawProducerName(), 1
	}
	if err := authorizeProducer(ctx, producer); err != nil {
		return nil, err
	}
	messages, err := decodeMessages(firstSequence, request.Msg.GetMessages())
	if err != nil {
		return nil, err
	}
	if isAnonymous && len(messages) > 0 && messages[0].Staged.Size > 0 {
		return nil, errcode.New(errcode.InvalidArgument, "a staged message needs the producer and first_sequence of its ranges")
	}
	// A request that names no id and continues no producer binds its client to a pipeline.
	isBinding := request.Msg.GetPipelineId() == 0 && firstSequence == 1
	pipeline, isUnconfirmed, err := s.resolvePipeline(ctx, request.Msg.GetPipeline(), request.Msg.GetPipelineId(), isBinding)
	if err != nil {
		return nil, err
	}
	tasks, err := listSourceTasks(pipeline, request.Msg.GetStage(), request.Msg.GroupIndex)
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

	response := &furrowv1.PublishResponse{AcknowledgedCount: uint32(len(messages)), PipelineId: uint64(pipeline.ID), IsUnconfirmed: isUnconfirmed}
	var group errgroup.Group
	for id, batch := range batches {
		group.Go(func() error {
			if isAnonymous {
				return s.publishAnonymously(ctx, id, producer, batch)
			}
			if err := s.claimProducer(ctx, id, producer, request.Msg.GetRunId() != 0); err != nil {
				return err
			}
			position, err := s.publishBatch(ctx, id, producer, request.Msg.GetRunId(), firstSequence, request.Msg.PreviousHash, batch)
			response.Position = encodePosition(position)
			return err
		})
	}
	return buildResponse(response, group.Wait())
}

// publishAnonymously is the only run of producer, whose name is random.
func (s *server) publishAnonymously(ctx context.Context, id ident.TaskID, producer string, batch []gateway.Message) error {
	defer s.loop.Post(func() { s.node.Gateway.ForgetProducer(id, producer) })
	for runID := uint64(wire.FirstRunID); ; {
		_, refusal := s.publishBatch(ctx, id, producer, runID, 1, nil, batch)
		if errcode.Of(refusal) != errcode.ProducerMismatch {
			return refusal
		}
		run, err := s.getProducerRun(ctx, id, producer, 0)
		if err != nil || runID <= run.MaxDeletedID {
			return cmp.Or(err, refusal)
		}
		runID = run.ID
	}
}

// publishBatch succeeds only if the stored messages of producer end with batch.
func (s *server) publishBatch(
	ctx context.Context, id ident.TaskID, producer string, runID, firstSequence uint64, previousHash *uint64, batch []gateway.Message,
) (gateway.ProducerPosition, error) {
	var start *gateway.ProducerPosition
	var err error
	if firstSequence == 1 {
		previousHash = new(uint64(0))
	} else if previousHash == nil {
		if start, err = s.findRequestStart(ctx, id, producer, firstSequence); err != nil {
			return gateway.ProducerPosition{}, err
		}
		previousHash = &start.Hash
	}
	stored, err := awaitResult(ctx, s, func(done func(gateway.ProducerPosition, error)) func() {
		releaseReservation(ctx) // The gateway's queue has a share for each pipeline.
		return s.node.Gateway.PublishBatch(id, gateway.Batch{
			Producer: producer, FirstSequence: firstSequence, PreviousHash: previousHash, Messages: batch, RunID: runID, StoresStart: start != nil,
		}, done)
	})
	lastSequence := firstSequence - 1 + uint64(len(batch))
	switch {
	case err != nil:
	case stored.Sequence != lastSequence:
		err = errcode.New(errcode.ProducerMismatch, "producer %q has %d messages stored in partition %d, so messages %d to %d "+
			"cannot be verified; continue from the position that GetProducer returns", producer, stored.Sequence, id.Partition(), firstSequence, lastSequence)
	case !endsWith(stored, *previousHash, batch):
		err = errcode.New(errcode.ProducerMismatch, "messages 1 to %d of producer %q differ from those stored in partition %d",
			lastSequence, producer, id.Partition())
	}
	return stored, err
}

// findRequestStart returns the position before firstSequence, for a request without previous_hash.
func (s *server) findRequestStart(ctx context.Context, id ident.TaskID, producer string, firstSequence uint64) (*gateway.ProducerPosition, error) {
	stored, err := s.getProducerPosition(ctx, id, producer)
	switch {
	case err != nil:
		return nil, err
	case stored.Sequence < firstSequence: // The task itself reports a gap, which may be a loss of data.
		return &gateway.ProducerPosition{Sequence: firstSequence - 1, Hash: stored.Hash}, nil
	case stored.RequestStart != nil && stored.RequestStart.Sequence == firstSequence-1:
		return stored.RequestStart, nil
	}
	return nil, errcode.New(errcode.ProducerMismatch, "producer %q has %d messages stored in partition %d, so first_sequence %d "+
		"cannot be verified without previous_hash; continue from the position that GetProducer returns", producer, stored.Sequence, id.Partition(), firstSequence)
}

func (s *server) getProducerPosition(ctx context.Context, id ident.TaskID, producer string) (gateway.ProducerPosition, error) {
	return awaitResult(ctx, s, func(done func(gateway.ProducerPosition, error)) func() {
		return s.node.Gateway.GetProducerPosition(id, producer, done)
	})
}

// endsWith reports whether stored is the position after messages, which follow hash.
func endsWith(stored gateway.ProducerPosition, hash uint64, messages []gateway.Message) bool {
	if first := messages[0]; first.Staged.Size > 0 {
		return stored.StagedHash == producerhash.IdentifyStaged(hash, first.Key, uint32(first.Staged.Size), first.Staged.Checksum)
	}
	for _, message := range messages {
		hash = producerhash.Extend(hash, message.Key, message.Payload)
	}
	return hash == stored.Hash
}

func encodePosition(position gateway.ProducerPosition) *furrowv1.ProducerPosition {
	return &furrowv1.ProducerPosition{Sequence: position.Sequence, Hash: position.Hash}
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
		staged := decodeStagedPayload(message.GetStaged())
		if err := cmp.Or(wire.ValidateMessage(message.GetKey(), int64(staged.Size)), wire.ValidateInlineSize(len(message.GetPayload()))); err != nil {
			return nil, err
		}
		if message.GetStaged() != nil && (len(encoded) > 1 || len(message.GetPayload()) > 0 || staged.Size == 0) {
			return nil, errcode.New(errcode.InvalidArgument, "a staged message needs a size, no payload, and a request of its own")
		}
		messages[index] = gateway.Message{Key: message.GetKey(), Payload: message.GetPayload(), Staged: staged}
		eventTime := metadata.DecodeTime(message.EventTimeUnixNs)
		if err := metadata.Validate(eventTime, message.GetHeaders()); err != nil {
			return nil, err
		}
		messages[index].Metadata = metadata.Encode(eventTime, message.GetHeaders())
		messages[index].AgeMilliseconds = min(message.GetAgeMs(), uint64(2*spec.MaxTTL.Milliseconds()))
	}
	return messages, nil
}

// producerRequest names a producer of a stage.
type producerRequest interface {
	GetPipeline() string
	GetPipelineId() uint64
	GetStage() string
	GetProducer() string
}

// findProducerTasks returns the tasks that hold the positions of the producer, indexed by partition.
func (s *server) findProducerTasks(ctx context.Context, request producerRequest, groupIndex *uint32) (*controlstate.Pipeline, []ident.TaskID, error) {
	if err := authorizeProducer(ctx, request.GetProducer()); err != nil {
		return nil, nil, err
	}
	pipeline, _, err := s.resolvePipeline(ctx, request.GetPipeline(), request.GetPipelineId(), request.GetPipelineId() == 0)
	if err != nil {
		return nil, nil, err
	}
	tasks, err := listSourceTasks(pipeline, request.GetStage(), groupIndex)
	return pipeline, tasks, err
}

// findSourceTasks confirms the pipeline with a quorum if pipelineID is 0.
func (s *server) findSourceTasks(ctx context.Context, pipelineName string, pipelineID uint64, stageName string) ([]ident.TaskID, error) {
	pipeline, _, err := s.resolvePipeline(ctx, pipelineName, pipelineID, pipelineID == 0)
	if err != nil {
		return nil, err
	}
	return listSourceTasks(pipeline, stageName, nil)
}

// listSourceTasks returns the tasks of a source stage, indexed by partition.
func listSourceTasks(pipeline *controlstate.Pipeline, stageName string, groupIndex *uint32) ([]ident.TaskID, error) {
	stageIndex, err := findSourceIndex(pipeline, stageName, groupIndex)
	if err != nil {
		return nil, err
	}
	return listTasks(pipeline, stageIndex), nil
}

// findSourceIndex returns the index of the source that a producer is bound to or, without groupIndex, of the named one.
func findSourceIndex(pipeline *controlstate.Pipeline, stageName string, groupIndex *uint32) (int, error) {
	index, err := selectSourceIndex(pipeline, stageName, groupIndex)
	if err == nil && spec.IsPerNode(pipeline.Spec.GetStages()[index]) {
		return 0, spec.NewPerNodePublishError(pipeline.Spec.GetStages()[index])
	}
	return index, err
}

func selectSourceIndex(pipeline *controlstate.Pipeline, stageName string, groupIndex *uint32) (int, error) {
	if groupIndex == nil {
		return wire.SelectSource(pipeline.Spec, stageName)
	}
	stages := pipeline.Spec.GetStages()
	if *groupIndex >= uint32(len(stages)) {
		return 0, errcode.New(errcode.Unavailable, "the node has yet to receive group_index %d of pipeline %q", *groupIndex, pipeline.Spec.GetName())
	}
	index := int(*groupIndex)
	switch name := spec.GetDefinedName(stages[index]); {
	case stageName != "" && stageName != name:
		return 0, errcode.New(errcode.InvalidArgument, "group_index %d does not belong to stage %.200q", index, stageName)
	case !slices.Contains(spec.ListSources(pipeline.Spec), index):
		return 0, errcode.New(errcode.NotFound, "source stage %q was removed from pipeline %q", name, pipeline.Spec.GetName())
	}
	return index, nil
}

func (s *server) GetProducer(
	ctx context.Context, request *connect.Request[furrowv1.GetProducerRequest],
) (*connect.Response[furrowv1.GetProducerResponse], error) {
	producer := request.Msg.GetProducer()
	pipeline, tasks, err := s.findProducerTasks(ctx, request.Msg, request.Msg.GroupIndex)
	if err != nil {
		return nil, err
	}
	if cell := request.Msg.GetClientCell(); cell != "" {
		s.loop.Post(func() { s.node.Locality.RecordPublish(tasks[0], cell, 1) })
	}
	minRunIDs := request.Msg.GetMinRunIds()
	if len(minRunIDs) == 0 {
		minRunIDs = make([]uint64, len(tasks))
	} else if len(minRunIDs) != len(tasks) {
		return nil, errcode.New(errcode.InvalidArgument, "min_run_ids has %d values, expected one for each of the %d partitions", len(minRunIDs), len(tasks))
	}
	response := &furrowv1.GetProducerResponse{
		PipelineId: uint64(pipeline.ID), Stage: getStageName(pipeline, tasks[0]), GroupIndex: new(uint32(tasks[0].StageIndex())),
		Positions: make([]*furrowv1.ProducerPosition, len(tasks)), Runs: make([]*furrowv1.ProducerRun, len(tasks)),
	}
	group, ctx := errgroup.WithContext(ctx)
	for partition, id := range tasks {
		group.Go(func() (err error) {
			var run gateway.ProducerRun
			if request.Msg.Partition == nil || request.Msg.GetPartition() == uint32(partition) {
				run, err = s.getProducerRun(ctx, id, producer, minRunIDs[partition])
			}
			response.Positions[partition] = encodePosition(run.Position)
			response.Runs[partition] = &furrowv1.ProducerRun{Id: run.ID, MaxDeletedId: run.MaxDeletedID}
			return err
		})
	}
	return buildResponse(response, group.Wait())
}

func (s *server) ForgetProducer(
	ctx context.Context, request *connect.Request[furrowv1.ForgetProducerRequest],
) (*connect.Response[furrowv1.ForgetProducerResponse], error) {
	producer := request.Msg.GetProducer()
	_, tasks, err := s.findProducerTasks(ctx, request.Msg, request.Msg.GroupIndex)
	if err != nil {
		return nil, err
	}
	tasks = slices.DeleteFunc(tasks, func(id ident.TaskID) bool {
		return !slices.Contains(request.Msg.GetPartitions(), uint32(id.Partition()))
	})
	group, claimCtx := errgroup.WithContext(ctx)
	for _, id := range tasks {
		group.Go(func() error { return s.claimProducer(claimCtx, id, producer, true) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return buildResponse(&furrowv1.ForgetProducerResponse{}, s.loop.Call(ctx, func() {
		for _, id := range tasks {
			s.node.Gateway.ForgetProducer(id, producer)
		}
	}))
}
