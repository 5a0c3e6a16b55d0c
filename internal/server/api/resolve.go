package api

import (
	"context"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

// findBoundPipeline returns the pipeline with the id that a request is bound to or, if that is zero, the named one.
func (s *server) findBoundPipeline(ctx context.Context, name string, id uint64) (*controlstate.Pipeline, error) {
	if id == 0 {
		return s.findPipeline(ctx, name)
	}
	pipeline, err := s.findPipelineByID(ctx, ident.PipelineID(id))
	if err == nil && pipeline.Spec.GetName() != name {
		return nil, errcode.New(errcode.InvalidArgument, "pipeline id %d does not belong to pipeline %.200q", id, name)
	}
	return pipeline, err
}

// findPipeline returns the named pipeline. It returns NOT_FOUND, which is final, only if consensus confirms that.
func (s *server) findPipeline(ctx context.Context, name string) (*controlstate.Pipeline, error) {
	for isDefinite := !spec.IsValidName(name); ; isDefinite = true {
		pipeline, err := readState(ctx, s, func(state *controlstate.State) (*controlstate.Pipeline, error) {
			pipeline, found := state.PipelineByName(name)
			if !found {
				return nil, errcode.New(errcode.NotFound, "pipeline %.200q does not exist", name)
			}
			return pipeline, nil
		})
		if setUsedPipeline(ctx, pipeline); errcode.Of(err) != errcode.NotFound || isDefinite {
			return pipeline, err
		}
		if err := s.syncRecord(ctx, recordKey{pipelineName: name}); err != nil {
			return nil, err
		}
	}
}

// awaitRevision lets this node's view reach a revision of pipeline that a client has seen.
func (s *server) awaitRevision(ctx context.Context, pipeline *controlstate.Pipeline, revision uint64) (_ *controlstate.Pipeline, err error) {
	if pipeline.Revision >= revision {
		return pipeline, nil
	}
	if err := s.syncRecord(ctx, recordKey{pipelineID: pipeline.ID}); err != nil {
		return nil, err
	}
	if pipeline, err = s.findPipelineByID(ctx, pipeline.ID); err == nil && pipeline.Revision < revision {
		return nil, errcode.New(errcode.Conflict, "pipeline %q has revision %d on node %q, expected %d",
			pipeline.Spec.GetName(), pipeline.Revision, s.node.Env.Self.Name, revision)
	}
	return pipeline, err
}

// findPipelineByID returns NOT_FOUND, which ends a client's stream permanently, only if consensus confirms the deletion.
func (s *server) findPipelineByID(ctx context.Context, id ident.PipelineID) (*controlstate.Pipeline, error) {
	pipeline, err := s.readPipeline(ctx, id)
	if pipeline != nil || err != nil {
		return pipeline, err
	}
	return nil, s.awaitCompletion(ctx, func(done func(error)) func() {
		s.node.Control.ConfirmDeleted(id, func(isDeleted bool) {
			if isDeleted {
				done(errcode.New(errcode.NotFound, "pipeline with id %d was deleted, which discarded its unconsumed messages", id))
			} else {
				done(errcode.New(errcode.Unavailable, "node %q does not know the pipeline with id %d", s.node.Env.Self.Name, id))
			}
		})
		return nil
	})
}

// readPipeline returns nil if the view has no such pipeline.
func (s *server) readPipeline(ctx context.Context, id ident.PipelineID) (*controlstate.Pipeline, error) {
	return readState(ctx, s, func(state *controlstate.State) (*controlstate.Pipeline, error) {
		pipeline, _ := state.Pipeline(id)
		setUsedPipeline(ctx, pipeline)
		return pipeline, nil
	})
}

func findTask(pipeline *controlstate.Pipeline, stageName string, partition uint32) (ident.TaskID, error) {
	stageIndex, found := spec.FindStage(pipeline.Spec, stageName)
	if !found {
		return 0, errcode.New(errcode.NotFound, "pipeline %q has no stage %.200q", pipeline.Spec.GetName(), stageName)
	}
	if parallelism := pipeline.Spec.GetStages()[stageIndex].GetParallelism(); partition >= parallelism {
		return 0, errcode.New(errcode.NotFound, "stage %q has no partition %d: its parallelism is %d", stageName, partition, parallelism)
	}
	return ident.NewTaskID(pipeline.ID, stageIndex, int(partition)), nil
}

func listTasks(pipeline *controlstate.Pipeline, stageIndexes ...int) []ident.TaskID {
	var tasks []ident.TaskID
	for _, stageIndex := range stageIndexes {
		for partition := range int(pipeline.Spec.GetStages()[stageIndex].GetParallelism()) {
			tasks = append(tasks, ident.NewTaskID(pipeline.ID, stageIndex, partition))
		}
	}
	return tasks
}

func getStageName(pipeline *controlstate.Pipeline, task ident.TaskID) string {
	return spec.GetDefinedName(pipeline.Spec.GetStages()[task.StageIndex()])
}
