package controlstate

import (
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate/layout"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// GetGraph returns the history of the pipeline's graph.
func (p *Pipeline) GetGraph() layout.Graph { return layout.NewGraph(p.ID, p.Spec, p.Layout) }

// IsStageDeleted reports whether the stage once had tasks, and has none any more.
func (p *Pipeline) IsStageDeleted(stageIndex int) bool {
	return stageIndex < len(p.Layout.GetStages()) && p.Layout.Stages[stageIndex].IsDeleted
}

// IsTaskDeleted reports whether the task was deleted from a pipeline that still exists. Its id is never used again.
func (s *State) IsTaskDeleted(id ident.TaskID) bool {
	pipeline, found := s.Pipeline(id.Pipeline())
	return found && pipeline.IsStageDeleted(id.StageIndex())
}

// UpstreamTasks returns the tasks whose outputs the given task reads once all changes are complete, sorted.
func (s *State) UpstreamTasks(id ident.TaskID) []ident.TaskID {
	return s.listAdjacentTasks(id, readsStage)
}

// DownstreamTasks returns the tasks that read the outputs of the given task once all changes are complete, sorted.
func (s *State) DownstreamTasks(id ident.TaskID) []ident.TaskID {
	return s.listAdjacentTasks(id, func(own, other *furrowv1.StageSpec) bool { return readsStage(other, own) })
}

func (s *State) listAdjacentTasks(id ident.TaskID, isAdjacent func(own, other *furrowv1.StageSpec) bool) []ident.TaskID {
	if _, found := s.Task(id); !found {
		return nil
	}
	pipeline, _ := s.Pipeline(id.Pipeline())
	own := pipeline.Spec.GetStages()[id.StageIndex()]
	return pipeline.listTaskIDs(func(other *furrowv1.StageSpec) bool { return isAdjacent(own, other) })
}

func (p *Pipeline) listTaskIDs(isSelected func(*furrowv1.StageSpec) bool) []ident.TaskID {
	var ids []ident.TaskID
	for stageIndex, stage := range p.Spec.GetStages() {
		if isSelected(stage) && !p.IsStageDeleted(stageIndex) {
			for partition := range countPartitions(stage) {
				ids = append(ids, ident.NewTaskID(p.ID, stageIndex, partition))
			}
		}
	}
	return ids
}

func (p *Pipeline) listAllTaskIDs() []ident.TaskID {
	return p.listTaskIDs(func(*furrowv1.StageSpec) bool { return true })
}

// isAddressable reports whether the pipeline has tasks, and each has its own TaskID. Package spec validates the rest
// before a pipeline is proposed.
func (p *Pipeline) isAddressable() bool {
	stages := p.Spec.GetStages()
	return p.ID != 0 && ident.NewTaskID(p.ID, 0, 0).Pipeline() == p.ID &&
		len(stages) > 0 && len(stages) <= ident.MaxStages && (p.Layout == nil || len(p.Layout.Stages) == len(stages)) &&
		!slices.ContainsFunc(stages, func(stage *furrowv1.StageSpec) bool {
			return stage.GetParallelism() > ident.MaxParallelism
		})
}

func readsStage(reader, source *furrowv1.StageSpec) bool {
	return slices.Contains(reader.GetInputs(), source.GetName())
}

func countPartitions(stage *furrowv1.StageSpec) int { return int(max(1, stage.GetParallelism())) }

func hasSameTopology(first, second *furrowv1.PipelineSpec) bool {
	return first.GetName() == second.GetName() &&
		slices.EqualFunc(first.GetStages(), second.GetStages(), func(a, b *furrowv1.StageSpec) bool {
			return a.GetName() == b.GetName() && countPartitions(a) == countPartitions(b) &&
				slices.Equal(a.GetInputs(), b.GetInputs())
		})
}
