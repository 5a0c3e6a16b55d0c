package api

import (
	"context"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
	"furrow.example/furrow/internal/node/controlplane/controlstate/layout"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// listOrphanDeletions returns an operation for each stage in which the consumer of request is orphaned.
func listOrphanDeletions(pipeline *controlstate.Pipeline, request *furrowv1.DeleteConsumerRequest) (deletions []controlstate.SetOrphanedConsumer) {
	consumer := &controlstatepb.InheritedConsumer{Name: request.GetConsumer(), IsDeadLetters: request.GetDeadLetters()}
	for index, stage := range pipeline.Layout.GetStages() {
		if layout.FindOrphanedConsumer(stage, consumer) >= 0 {
			deletions = append(deletions, controlstate.SetOrphanedConsumer{Task: ident.NewTaskID(pipeline.ID, index, 0), Consumer: consumer, IsDeleted: true})
		}
	}
	return deletions
}

// addOrphanScope adds to scope the first task of each deleted stage in which the consumer of request is orphaned.
func addOrphanScope(scope *furrowv1.DeletionScope, pipeline *controlstate.Pipeline, request *furrowv1.DeleteConsumerRequest) {
	for _, deletion := range listOrphanDeletions(pipeline, request) {
		if pipeline.IsStageDeleted(deletion.Task.StageIndex()) {
			scope.LogIndexes[uint64(deletion.Task)] = 1
		}
	}
}

// deleteOrphanedConsumer follows the deletion of the consumer's cursors. It needs the quorum only if the consumer is orphaned.
func (s *server) deleteOrphanedConsumer(ctx context.Context, id ident.PipelineID, request *furrowv1.DeleteConsumerRequest) error {
	pipeline, err := s.findPipelineByID(ctx, id)
	if err != nil {
		return err
	}
	for _, deletion := range listOrphanDeletions(pipeline, request) {
		if _, isInScope := request.GetScope().GetLogIndexes()[uint64(deletion.Task)]; isInScope {
			if err := s.submitOperation(ctx, 0, deletion); err != nil {
				return err
			}
		}
	}
	return nil
}
