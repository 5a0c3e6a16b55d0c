package overview

import (
	"fmt"
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/status/health"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const maxListedTasks = 100

// summarizeHealth has no cause and no remedy if the worst task has no sample.
func summarizeHealth(tasks []inspectedTask) *furrowv1.Health {
	parts := make([]*furrowv1.Health, len(tasks))
	for index, task := range tasks {
		parts[index] = task.health
	}
	return health.Summarize(parts)
}

// explainHealth is summarizeHealth with a cause in every case.
func (s *Service) explainHealth(tasks []inspectedTask) *furrowv1.Health {
	summary := summarizeHealth(tasks)
	worst := slices.IndexFunc(tasks, func(task inspectedTask) bool { return task.health.GetState() == summary.GetState() })
	if worst >= 0 && summary.GetCause() == "" && health.NeedsAttention(summary) {
		return s.describeSampledTask(tasks[worst]).GetHealth()
	}
	return summary
}

// completeHealth returns the health of a pipeline whose replicated tasks have taskHealth.
func (s *Service) completeHealth(taskHealth *furrowv1.Health, pipeline *controlstate.Pipeline) *furrowv1.Health {
	return CompleteHealth(taskHealth, s.summarizeNodeTasks(pipeline), s.spools[pipeline.ID], s.control.IsConnected())
}

// CompleteHealth returns the health of a pipeline whose replicated tasks have taskHealth. hasQuorum describes the serving node.
func CompleteHealth(taskHealth *furrowv1.Health, perNode []*furrowv1.PerNodeStatus, spools SpoolList, hasQuorum bool) *furrowv1.Health {
	summary := spools.AddHealth(AddNodeTaskHealth(taskHealth, perNode...))
	if !hasQuorum {
		return health.AddQuorumRemedy(summary)
	}
	return summary
}

func (s *Service) describePipeline(pipeline *controlstate.Pipeline) *furrowv1.PipelineDetail {
	tasks, perNode, spools := s.inspectTasks(pipeline), s.summarizeNodeTasks(pipeline), s.spools[pipeline.ID]
	detail := &furrowv1.PipelineDetail{
		Name: pipeline.Spec.GetName(), Revision: pipeline.Revision, IsPaused: pipeline.IsPaused, Priority: pipeline.Spec.GetPriority(),
		Health: CompleteHealth(s.explainHealth(tasks), perNode, spools, s.control.IsConnected()), Spools: spools.CopyWorst(),
	}
	tasksByStage, owners := make([][]inspectedTask, len(pipeline.Spec.GetStages())), map[ident.TaskID]string{}
	for _, task := range tasks {
		tasksByStage[task.ID.StageIndex()], owners[task.ID] = append(tasksByStage[task.ID.StageIndex()], task), task.Owner.Name
	}
	latencies := SummarizeLatency(pipeline, owners, s.sampler.listReports(), spools)
	for index, stage := range pipeline.Spec.GetStages() {
		if pipeline.IsStageDeleted(index) {
			continue
		}
		summary := &furrowv1.StageSummary{
			Name: stage.GetName(), Inputs: stage.GetInputs(), Parallelism: stage.GetParallelism(), Connector: spec.DescribeConnector(stage),
			Activity: newActivity(), Health: s.explainHealth(tasksByStage[index]), Latency: latencies[len(detail.GetStages())],
		}
		for _, task := range tasksByStage[index] {
			addTask(summary.GetActivity(), task, true, true)
		}
		if index := slices.IndexFunc(perNode, func(other *furrowv1.PerNodeStatus) bool { return other.GetStage() == stage.GetName() }); index >= 0 {
			summary.PerNode, summary.Health = perNode[index], AddNodeTaskHealth(summary.Health, perNode[index])
		}
		own := spools.selectStage(stage.GetName())
		own.addTo(summary.GetActivity())
		summary.Health = own.AddHealth(summary.GetHealth())
		detail.Stages = append(detail.Stages, summary)
	}
	slices.SortStableFunc(tasks, func(a, b inspectedTask) int {
		return health.CompareSeverity(b.health, a.health)
	})
	for _, task := range tasks[:min(len(tasks), maxListedTasks)] {
		detail.Tasks = append(detail.Tasks, s.describeSampledTask(task))
	}
	return detail
}

func (s *Service) describeSampledTask(task inspectedTask) *furrowv1.TaskStatus {
	row := DescribeTask(s.state, s.scheduler, task.Task)
	switch {
	case row.GetState() != "":
	case task.isWithdrawn:
		row.markUnreported(stateUnreachable, fmt.Sprintf("owner %q no longer runs it, and no new owner is recorded", row.GetNode()))
	case task.state == stateUnreachable:
		row.MarkUnanswered()
	case task.state == stateUnknown:
		row.markUnreported(stateUnknown, "its owner has not reported it yet")
	default:
		row.ApplyStatus(task.sample.status)
	}
	return row.TaskStatus
}
