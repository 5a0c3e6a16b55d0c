package api

import (
	"context"
	"slices"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	// The deletion of a consumer needs no quorum. Its record is proposed for deletionRecordTimeout, and delays the response
	// by at most deletionRecordWait.
	deletionRecordTimeout = 24 * time.Hour
	deletionRecordWait    = 2 * time.Second
)

// addDeletedGroups completes the scope of a consumer's deletion. A node before protocol version 4 would refuse the field in JSON.
func (s *server) addDeletedGroups(ctx context.Context, scope *furrowv1.DeletionScope, pipeline *controlstate.Pipeline) error {
	hasProtocol4, err := s.hasProtocol4(ctx)
	for index := range pipeline.Spec.GetStages() {
		if hasProtocol4 && pipeline.IsStageDeleted(index) {
			scope.DeletedGroups = append(scope.DeletedGroups, uint32(index))
		}
	}
	return err
}

// recordConsumerDeletion follows the deletion of the consumer's cursors in tasks.
func (s *server) recordConsumerDeletion(ctx context.Context, pipeline *controlstate.Pipeline, tasks []ident.TaskID, request *furrowv1.DeleteConsumerRequest) {
	record := controlstate.RecordConsumerDeletion{
		ID: pipeline.ID, Consumer: request.GetConsumer(), IsDeadLetters: request.GetDeadLetters(), LogIndexes: map[ident.TaskID]uint64{},
	}
	for _, task := range tasks {
		if index, isInScope := findScopeIndex(request.GetScope(), task); isInScope {
			record.LogIndexes[task] = index
		}
	}
	for index := range pipeline.Spec.GetStages() {
		if pipeline.IsStageDeleted(index) && slices.Contains(request.GetScope().GetDeletedGroups(), uint32(index)) {
			record.DeletedGroups = append(record.DeletedGroups, uint32(index))
		}
	}
	recorded := newSignal()
	s.loop.Post(func() {
		if !s.node.Control.State().HasProtocol4() {
			recorded.notify()
			return
		}
		s.node.Control.Propose(0, []controlstate.Operation{record}, deletionRecordTimeout, func([]error, error) { recorded.notify() })
	})
	select {
	case <-recorded:
	case <-ctx.Done():
	case <-time.After(deletionRecordWait):
	}
}

// checkRecordedDeletions fails if the pipeline's record shows that one of the cursors, by task, has been deleted.
func (s *server) checkRecordedDeletions(ctx context.Context, id ident.PipelineID, consumer string, deadLetters bool, cursorIndexes map[ident.TaskID]uint64) error {
	_, err := readState(ctx, s, func(state *controlstate.State) (struct{}, error) {
		pipeline, found := state.Pipeline(id)
		for task, cursorIndex := range cursorIndexes {
			if found && pipeline.IsCursorDeleted(state.Generation(), consumer, deadLetters, task, cursorIndex) {
				return struct{}{}, errcode.New(errcode.Conflict, "consumer %q cannot continue, because its cursor was deleted; open it again to subscribe anew", consumer)
			}
		}
		return struct{}{}, nil
	})
	return err
}

// checkFetchedCursors is checkRecordedDeletions for the cursors of request, whose tasks may be gone.
func (s *server) checkFetchedCursors(ctx context.Context, pipeline *controlstate.Pipeline, request *furrowv1.FetchRequest) error {
	cursorIndexes := map[ident.TaskID]uint64{}
	for _, task := range pipeline.ListTasksOfDeletions(request.GetConsumer()) {
		cursorIndexes[task] = request.GetCursorIndexes()[gateway.FormatResultIDPrefix(task, selectOutput(request.GetDeadLetters()))]
	}
	if len(cursorIndexes) == 0 {
		return nil
	}
	return s.checkRecordedDeletions(ctx, pipeline.ID, request.GetConsumer(), request.GetDeadLetters(), cursorIndexes)
}
