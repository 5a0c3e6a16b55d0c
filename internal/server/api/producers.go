package api

import (
	"context"
	"slices"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/server/api/wire"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// maxConcurrentPartitions bounds the pages of producers that one request has in flight.
const maxConcurrentPartitions = 16

func (s *server) ListProducers(
	ctx context.Context, request *connect.Request[furrowv1.ListProducersRequest],
) (*connect.Response[furrowv1.ListProducersResponse], error) {
	producers, err := s.collectProducers(ctx, request.Msg.GetPipeline(), 0, request.Msg.GetStage(), s.listTaskProducers)
	return buildResponse(&furrowv1.ListProducersResponse{Producers: producers}, err)
}

func (s *server) listTaskProducers(ctx context.Context, id ident.TaskID) (producers []*steplogpb.Producer, _ error) {
	for afterName := ""; ; afterName = producers[len(producers)-1].Name {
		page, err := awaitResult(ctx, s, func(done func([]*steplogpb.Producer, error)) func() {
			return s.node.Gateway.ListProducers(id, afterName, done)
		})
		if producers = append(producers, page...); len(page) == 0 {
			return producers, err
		}
	}
}

func (s *server) DeleteProducers(
	ctx context.Context, request *connect.Request[furrowv1.DeleteProducersRequest],
) (*connect.Response[furrowv1.DeleteProducersResponse], error) {
	names := request.Msg.GetProducers()
	if len(names) > wire.MaxDeletedProducers {
		return nil, errcode.New(errcode.TooLarge, "%d producers exceed the limit of %d per request", len(names), wire.MaxDeletedProducers)
	}
	for _, name := range names {
		if err := wire.ValidateName("producer", name); err != nil {
			return nil, err
		}
	}
	if request.Msg.GetIsPreparation() {
		tasks, err := s.findSourceTasks(ctx, request.Msg.GetPipeline(), request.Msg.GetPipelineId(), request.Msg.GetStage())
		if err != nil {
			return nil, err
		}
		scope, err := readDeletionScope(ctx, tasks, s.readNextIndex)
		return buildResponse(&furrowv1.DeleteProducersResponse{Scope: scope}, err)
	}
	if request.Msg.GetScope() == nil {
		return nil, errMissingScope
	}
	deleted, err := s.collectProducers(ctx, request.Msg.GetPipeline(), request.Msg.GetPipelineId(), request.Msg.GetStage(),
		func(ctx context.Context, id ident.TaskID) ([]*steplogpb.Producer, error) {
			maxStartIndex, isInScope := findScopeIndex(request.Msg.GetScope(), id)
			if !isInScope {
				return nil, nil
			}
			return awaitResult(ctx, s, func(done func([]*steplogpb.Producer, error)) func() {
				return s.node.Gateway.DeleteProducers(id, names, maxStartIndex, done)
			})
		})
	return buildResponse(&furrowv1.DeleteProducersResponse{DeletedCount: uint32(len(deleted))}, err)
}

// collectProducers calls requestTask for each partition of a source stage, and merges the results by name.
func (s *server) collectProducers(
	ctx context.Context, pipelineName string, pipelineID uint64, stage string,
	requestTask func(context.Context, ident.TaskID) ([]*steplogpb.Producer, error),
) ([]*furrowv1.Producer, error) {
	tasks, err := s.findSourceTasks(ctx, pipelineName, pipelineID, stage)
	if err != nil {
		return nil, err
	}
	partitions := make([][]*steplogpb.Producer, len(tasks))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentPartitions)
	for partition, id := range tasks {
		group.Go(func() (err error) {
			partitions[partition], err = requestTask(ctx, id)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	sums := map[string]*furrowv1.Producer{}
	for _, part := range slices.Concat(partitions...) {
		sum := sums[part.Name]
		sums[part.Name] = &furrowv1.Producer{
			Name: part.Name, MessageCount: sum.GetMessageCount() + part.Sequence,
			LastMessageUnixSeconds: max(sum.GetLastMessageUnixSeconds(), part.UnixSeconds),
		}
	}
	return platform.ListSortedValues(sums), nil
}
