package overview

import (
	"slices"

	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/status/query"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func newActivity() *furrowv1.Activity { return &furrowv1.Activity{TaskCounts: map[string]uint32{}} }

func addActivity(sum, part *furrowv1.Activity) {
	for state, count := range part.GetTaskCounts() {
		sum.TaskCounts[state] += count
	}
	sum.WaitingCount += part.GetWaitingCount()
	sum.UnderReplicatedCount += part.GetUnderReplicatedCount()
	sum.InputRate += part.GetInputRate()
	sum.OutputRate += part.GetOutputRate()
	sum.BacklogCount += part.GetBacklogCount()
	sum.IsRatePartial = sum.GetIsRatePartial() || part.GetIsRatePartial()
	sum.IsBacklogPartial = sum.GetIsBacklogPartial() || part.GetIsBacklogPartial()
}

// inspectTask returns the state of a task, and its sample if the state comes from one.
func (s *Service) inspectTask(task *controlstate.Task) (state string, sample taskSample) {
	switch sample := s.sampler.tasks[task.ID]; {
	case task.Owner.IsZero():
		return stateUnplaced, taskSample{}
	case !s.state.IsLive(task.Owner), s.sampler.isSilent(task.Owner.Name):
		return stateUnreachable, taskSample{}
	case sample.status.GetEpoch() < task.Epoch, !s.sampler.isCurrent(sample.queryTime):
		return stateUnknown, taskSample{}
	default:
		return sample.status.GetState(), sample
	}
}

// addTask adds a task to sum. Rates count only where messages enter or leave the set that sum describes.
func (s *Service) addTask(sum *furrowv1.Activity, task *controlstate.Task, countsInputs, countsOutputs bool) {
	state, sample := s.inspectTask(task)
	sum.TaskCounts[state]++
	sum.BacklogCount += sample.status.GetBacklogCount()
	sum.IsBacklogPartial = sum.GetIsBacklogPartial() || !sample.status.GetHasCounts()
	if isKnownToWait(state) {
		sum.WaitingCount++
	}
	if sample.status.GetIsUnderReplicated() {
		sum.UnderReplicatedCount++
	}
	if (countsInputs || countsOutputs) && !sample.hasRates && s.state.IsLive(task.Owner) {
		sum.IsRatePartial = true
	}
	if countsInputs {
		sum.InputRate += sample.inputRate
	}
	if countsOutputs {
		sum.OutputRate += sample.outputRate
	}
}

func isKnownToWait(state string) bool { return state != stateUnknown && query.IsWaiting(state) }

func (s *Service) sumPipeline(pipeline *controlstate.Pipeline) *furrowv1.Activity {
	sum, sources, finals := newActivity(), spec.ListSources(pipeline.Spec), spec.ListFinals(pipeline.Spec)
	for _, task := range s.state.TasksOfPipeline(pipeline.ID) {
		s.addTask(sum, task, slices.Contains(sources, task.ID.StageIndex()), slices.Contains(finals, task.ID.StageIndex()))
	}
	return sum
}
