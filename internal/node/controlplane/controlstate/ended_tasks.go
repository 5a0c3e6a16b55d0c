package controlstate

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// HasTaskEnded reports whether EndTask has been executed for the task.
func (p *Pipeline) HasTaskEnded(id ident.TaskID) bool {
	stages := p.Layout.GetStages()
	return id.StageIndex() < len(stages) && slices.Contains(stages[id.StageIndex()].GetEndedPartitions(), uint32(id.Partition()))
}

// IsCollector reports whether the task belongs to a per-node stage. The tasks that run the code of such a stage have no
// record. They upload their outputs to this one, which passes them on.
func (p *Pipeline) IsCollector(id ident.TaskID) bool {
	stages := p.Spec.GetStages()
	return id.StageIndex() < len(stages) && spec.IsPerNode(stages[id.StageIndex()]) && stages[id.StageIndex()].GetNode() == ""
}

// GetTaskStage returns the stage of a task, without code and requirements if the task has ended or is a collector.
func (p *Pipeline) GetTaskStage(id ident.TaskID) *furrowv1.StageSpec {
	stage := p.Spec.GetStages()[id.StageIndex()]
	if p.HasTaskEnded(id) || p.IsCollector(id) {
		return &furrowv1.StageSpec{Name: stage.GetName(), Parallelism: stage.GetParallelism()}
	}
	return stage
}

// EndTask reports that a task of a removed stage has committed its last step, and only serves its outputs.
type EndTask struct{ Task ident.TaskID }

func (o EndTask) String() string             { return fmt.Sprintf("end task %s", o.Task) }
func (o EndTask) addKeys(keys *ConflictKeys) { keys.addWrite(hashPipeline(o.Task.Pipeline())) }

func (o EndTask) apply(state *State) verdict {
	if _, found := state.Task(o.Task); !found {
		return taskNotFound
	}
	pipeline, _ := state.Pipeline(o.Task.Pipeline())
	if pipeline.GetGraph().Stages[o.Task.StageIndex()].GetEndVersion() == 0 {
		return invalidArgument
	}
	if updated := *pipeline; !pipeline.HasTaskEnded(o.Task) {
		updated.Layout = proto.CloneOf(pipeline.Layout)
		stage := updated.Layout.GetStages()[o.Task.StageIndex()]
		stage.EndedPartitions = append(stage.EndedPartitions, uint32(o.Task.Partition()))
		state.storePipeline(updated)
	}
	return succeeded
}

func (o EndTask) encode() *controlstatepb.Operation {
	return &controlstatepb.Operation{Kind: &controlstatepb.Operation_EndTask{EndTask: uint64(o.Task)}}
}
