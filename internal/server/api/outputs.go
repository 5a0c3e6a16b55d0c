package api

import (
	"slices"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/server/api/wire"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// describeLayout returns nil for a pipeline whose graph has never changed.
func describeLayout(pipeline *controlstate.Pipeline) *furrowv1.PipelineLayout {
	if pipeline.Layout == nil {
		return nil
	}
	described, sources := &furrowv1.PipelineLayout{Revision: pipeline.Revision}, spec.ListSources(pipeline.Spec)
	for index, stage := range pipeline.Spec.GetStages() {
		history := pipeline.Layout.GetStages()[index]
		described.Groups = append(described.Groups, &furrowv1.TaskGroup{
			Stage: spec.GetDefinedName(stage), Parallelism: stage.GetParallelism(), IsDeleted: history.GetIsDeleted(),
			IsSource: slices.Contains(sources, index), HasResults: history.GetHasResults(), HasDeadLetters: pipeline.GetGraph().HasDeadLetters(index),
		})
	}
	return described
}

func listTaskGroups(pipeline *controlstate.Pipeline) []*furrowv1.TaskGroup {
	return wire.ListTaskGroups(pipeline.Spec, describeLayout(pipeline))
}

// listOutputTasks returns the tasks in the order of their stage indexes.
func listOutputTasks(pipeline *controlstate.Pipeline, stageName string, deadLetters bool) ([]ident.TaskID, error) {
	stageIndexes, err := wire.SelectOutputs(pipeline.Spec.GetName(), listTaskGroups(pipeline), stageName, deadLetters)
	return listTasks(pipeline, stageIndexes...), err
}

// listGroupsOfStage returns the indexes of all task groups that the named stage has had.
func listGroupsOfStage(pipeline *controlstate.Pipeline, stageName string) (stageIndexes []int) {
	for index, stage := range pipeline.Spec.GetStages() {
		if spec.GetDefinedName(stage) == stageName {
			stageIndexes = append(stageIndexes, index)
		}
	}
	return stageIndexes
}

// findOutputTask also finds a deleted task, whose outputs have ended.
func findOutputTask(pipeline *controlstate.Pipeline, stageIndex int, partition uint32, deadLetters bool) (ident.TaskID, error) {
	if pipeline.IsStageDeleted(stageIndex) && partition < ident.MaxParallelism {
		return ident.NewTaskID(pipeline.ID, stageIndex, int(partition)), nil
	}
	stage := pipeline.Spec.GetStages()[stageIndex]
	if _, err := listOutputTasks(pipeline, spec.GetDefinedName(stage), deadLetters); err != nil {
		return 0, err
	}
	return findTask(pipeline, stage.GetName(), partition)
}

// findCursorTask tells the task groups of a stage apart by the id of the cursor's result.
func findCursorTask(pipeline *controlstate.Pipeline, cursor *furrowv1.Cursor, deadLetters bool) (ident.TaskID, error) {
	stageIndexes := listGroupsOfStage(pipeline, cursor.GetStage())
	if len(stageIndexes) > 1 && cursor.GetResultId() == "" {
		return 0, errcode.New(errcode.InvalidArgument, "result_id is required, because stage %q has been rescaled or added again", cursor.GetStage())
	}
	for _, stageIndex := range stageIndexes {
		task := ident.NewTaskID(pipeline.ID, stageIndex, int(cursor.GetPartition()%ident.MaxParallelism))
		if id := cursor.GetResultId(); id == "" || gateway.IsResultID(id, task, selectOutput(deadLetters), cursor.GetSequence()) {
			return findOutputTask(pipeline, stageIndex, cursor.GetPartition(), deadLetters)
		}
	}
	if _, err := listOutputTasks(pipeline, cursor.GetStage(), deadLetters); err != nil {
		return 0, err
	}
	return 0, wire.NewForeignResultError(cursor.GetResultId(), pipeline.Spec.GetName())
}

// findStreamTask returns the task that the first request of a ConsumeStream names.
func findStreamTask(pipeline *controlstate.Pipeline, reference *furrowv1.TaskReference, deadLetters bool) (ident.TaskID, error) {
	stageIndexes := listGroupsOfStage(pipeline, reference.GetStage())
	switch {
	case reference.GetLayoutRevision() > pipeline.Revision:
		return 0, errcode.New(errcode.Unavailable, "the node has yet to receive the update of pipeline %q that the client knows", pipeline.Spec.GetName())
	case reference != nil && reference.GroupIndex != nil && slices.Contains(stageIndexes, int(reference.GetGroupIndex())):
		return findOutputTask(pipeline, int(reference.GetGroupIndex()), reference.GetPartition(), deadLetters)
	case len(stageIndexes) == 0 || reference.GroupIndex != nil:
		return 0, errcode.New(errcode.NotFound, "pipeline %q has no stage %.200q", pipeline.Spec.GetName(), reference.GetStage())
	}
	if err := checkOriginalOutput(pipeline, stageIndexes[0], deadLetters); err != nil {
		return 0, err
	}
	return findOutputTask(pipeline, stageIndexes[0], reference.GetPartition(), deadLetters)
}

// checkOriginalOutput refuses a client that does not follow layouts, once it would miss results.
func checkOriginalOutput(pipeline *controlstate.Pipeline, stageIndex int, deadLetters bool) error {
	stage := pipeline.Spec.GetStages()[stageIndex]
	hasGainedReader := pipeline.GetGraph().Stages[stageIndex].GetHasResults() && len(spec.ListReaders(pipeline.Spec, stageIndex)) > 0
	if spec.IsRetired(stage) || hasGainedReader && !deadLetters {
		return errcode.New(errcode.Conflict, "an update has moved the outputs of stage %q to other tasks, and this client does not "+
			"set group_index to follow them; upgrade the client", spec.GetDefinedName(stage))
	}
	return nil
}

func selectOutput(deadLetters bool) gateway.Output {
	if deadLetters {
		return gateway.OutputDeadLetters
	}
	return gateway.OutputResults
}
