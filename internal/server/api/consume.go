package api

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// maxConcurrentTasks bounds the goroutines of a request that addresses many tasks.
const maxConcurrentTasks = 256

func (s *server) Acknowledge(
	ctx context.Context, request *connect.Request[furrowv1.AcknowledgeRequest],
) (*connect.Response[furrowv1.AcknowledgeResponse], error) {
	consumer, deadLetters := request.Msg.GetConsumer(), request.Msg.GetDeadLetters()
	if err := authorizeConsumer(ctx, consumer); err != nil {
		return nil, err
	}
	pipeline, err := s.findBoundPipeline(ctx, request.Msg.GetPipeline(), request.Msg.GetPipelineId())
	if err != nil {
		return nil, err
	}
	cursors := map[ident.TaskID]*furrowv1.Cursor{}
	for _, cursor := range request.Msg.GetCursors() {
		task, err := findCursorTask(pipeline, cursor, deadLetters)
		if err != nil {
			return nil, err
		}
		if cursor.GetSequence() >= cursors[task].GetSequence() {
			cursors[task] = cursor
		}
	}
	err = s.awaitTasks(ctx, slices.Collect(maps.Keys(cursors)), func(task ident.TaskID, done func(error)) func() {
		history := gateway.ConsumerHistory{CursorIndex: cursors[task].GetCursorIndex(), ReceivedEpoch: findResultEpoch(cursors[task])}
		return s.node.Gateway.AcknowledgeCursor(task, selectOutput(deadLetters), consumer, history, cursors[task].GetSequence(), done)
	})
	return buildResponse(&furrowv1.AcknowledgeResponse{}, err)
}

// findResultEpoch returns an upper bound for the epoch of the cursor's result, or 0. received_epoch may be that of a later fetch.
func findResultEpoch(cursor *furrowv1.Cursor) uint64 {
	if cursor.GetResultId() == "" {
		return cursor.GetReceivedEpoch()
	}
	idEpoch := steplog.ParseIDEpoch(cursor.GetResultId())
	return min(cmp.Or(cursor.GetReceivedEpoch(), idEpoch), idEpoch)
}

func (s *server) DeleteConsumer(
	ctx context.Context, request *connect.Request[furrowv1.DeleteConsumerRequest],
) (*connect.Response[furrowv1.DeleteConsumerResponse], error) {
	consumer, deadLetters := request.Msg.GetConsumer(), request.Msg.GetDeadLetters()
	if err := authorizeConsumer(ctx, consumer); err != nil {
		return nil, err
	}
	pipeline, _, err := s.resolvePipeline(ctx, request.Msg.GetPipeline(), request.Msg.GetPipelineId(), request.Msg.GetPipelineId() == 0)
	if err != nil {
		return nil, err
	}
	tasks, err := listOutputTasks(pipeline, "", deadLetters)
	if err != nil {
		return nil, err
	}
	if request.Msg.GetIsPreparation() {
		scope, err := readDeletionScope(ctx, tasks, s.readAvailableIndex)
		addOrphanScope(scope, pipeline, request.Msg)
		return buildResponse(&furrowv1.DeleteConsumerResponse{Scope: scope}, cmp.Or(err, s.addDeletedGroups(ctx, scope, pipeline)))
	}
	if request.Msg.GetScope() == nil {
		return nil, errMissingScope
	}
	err = runForEachTask(ctx, tasks, func(ctx context.Context, task ident.TaskID) error {
		maxStartIndex, isInScope := findScopeIndex(request.Msg.GetScope(), task)
		if !isInScope {
			return nil
		}
		return s.awaitCompletion(ctx, func(done func(error)) func() {
			return s.node.Gateway.DeleteConsumer(task, selectOutput(deadLetters), consumer, maxStartIndex, done)
		})
	})
	if err == nil {
		s.recordConsumerDeletion(ctx, pipeline, tasks, request.Msg)
		err = s.deleteOrphanedConsumer(ctx, pipeline.ID, request.Msg)
	}
	return buildResponse(&furrowv1.DeleteConsumerResponse{}, cmp.Or(err, checkScopeComplete(request.Msg.GetScope())))
}

// checkCursor returns an error only if the pipeline's record, or task within partitionTimeout, reports that the cursor with
// cursorIndex was deleted.
func (s *server) checkCursor(ctx context.Context, task ident.TaskID, output gateway.Output, consumer string, cursorIndex uint64) error {
	cursorIndexes := map[ident.TaskID]uint64{task: cursorIndex}
	if err := s.checkRecordedDeletions(ctx, task.Pipeline(), consumer, output == gateway.OutputDeadLetters, cursorIndexes); isCursorRefusal(err) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, partitionTimeout)
	defer cancel()
	err := s.awaitCompletion(ctx, func(done func(error)) func() {
		return s.node.Gateway.AcknowledgeCursor(task, output, consumer, gateway.ConsumerHistory{CursorIndex: cursorIndex}, 0, done)
	})
	if isCursorRefusal(err) {
		return err
	}
	return nil
}

func isCursorRefusal(err error) bool {
	return errcode.Of(err) == errcode.NotFound || errcode.Of(err) == errcode.Conflict
}

// awaitTasks runs one operation per task, concurrently, and returns the first error.
func (s *server) awaitTasks(ctx context.Context, tasks []ident.TaskID, start func(ident.TaskID, func(error)) (cancel func())) error {
	return runForEachTask(ctx, tasks, func(ctx context.Context, task ident.TaskID) error {
		return s.awaitCompletion(ctx, func(done func(error)) func() { return start(task, done) })
	})
}
