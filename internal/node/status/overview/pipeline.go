package overview

import (
	"slices"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/status/health"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const maxListedTasks = 100

// These stand for the health of a task without a sample. Its cause is too expensive to write for thousands of tasks.
var (
	unownedHealth    = &furrowv1.Health{State: health.Stalled}
	unreportedHealth = &furrowv1.Health{State: health.Unknown}
)

func (s *Service) findTaskHealth(task *controlstate.Task) *furrowv1.Health {
	switch _, sample := s.inspectTask(task); {
	case !s.state.IsLive(task.Owner):
		return unownedHealth
	case sample.status.GetHealth() == nil:
		return unreportedHealth
	default:
		return sample.status.GetHealth()
	}
}

// summarizeHealth may leave out the cause and the remedy, unless needsCause.
func (s *Service) summarizeHealth(tasks []*controlstate.Task, needsCause bool) *furrowv1.Health {
	parts := make([]*furrowv1.Health, len(tasks))
	for index, task := range tasks {
		parts[index] = s.findTaskHealth(task)
	}
	summary := health.Summarize(parts)
	if needsCause && len(tasks) > 0 && summary.GetCause() == "" && health.NeedsAttention(summary) {
		worst := slices.IndexFunc(parts, func(part *furrowv1.Health) bool { return part.GetState() == summary.GetState() })
		return s.describeSampledTask(tasks[worst]).GetHealth()
	}
	return summary
}

func (s *Service) describePipeline(pipeline *controlstate.Pipeline) *furrowv1.PipelineDetail {
	tasks := slices.Clone(s.state.TasksOfPipeline(pipeline.ID))
	detail := &furrowv1.PipelineDetail{
		Name: pipeline.Spec.GetName(), Revision: pipeline.Revision, IsPaused: pipeline.IsPaused, Health: s.summarizeHealth(tasks, true),
	}
	tasksByStage := make([][]*controlstate.Task, len(pipeline.Spec.GetStages()))
	for _, task := range tasks {
		tasksByStage[task.ID.StageIndex()] = append(tasksByStage[task.ID.StageIndex()], task)
	}
	for index, stage := range pipeline.Spec.GetStages() {
		summary := &furrowv1.StageSummary{
			Name: stage.GetName(), Inputs: stage.GetInputs(), Parallelism: stage.GetParallelism(),
			Activity: newActivity(), Health: s.summarizeHealth(tasksByStage[index], true),
		}
		for _, task := range tasksByStage[index] {
			s.addTask(summary.GetActivity(), task, true, true)
		}
		detail.Stages = append(detail.Stages, summary)
	}
	slices.SortStableFunc(tasks, func(a, b *controlstate.Task) int {
		return health.CompareSeverity(s.findTaskHealth(b), s.findTaskHealth(a))
	})
	for _, task := range tasks[:min(len(tasks), maxListedTasks)] {
		detail.Tasks = append(detail.Tasks, s.describeSampledTask(task))
	}
	return detail
}

func (s *Service) describeSampledTask(task *controlstate.Task) *furrowv1.TaskStatus {
	row := DescribeTask(s.state, s.scheduler, task)
	switch state, sample := s.inspectTask(task); {
	case row.GetState() != "":
	case state == stateUnreachable:
		row.MarkUnanswered()
	case state == stateUnknown:
		row.markUnreported(stateUnknown, "its owner has not reported it yet")
	default:
		row.ApplyStatus(sample.status)
	}
	return row.TaskStatus
}
