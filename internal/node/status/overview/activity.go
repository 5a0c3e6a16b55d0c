package overview

import (
	"cmp"
	"slices"

	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/node/status/health"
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
	sum.SpooledCount += part.GetSpooledCount()
	sum.IsRatePartial = sum.GetIsRatePartial() || part.GetIsRatePartial()
	sum.IsBacklogPartial = sum.GetIsBacklogPartial() || part.GetIsBacklogPartial()
}

// These stand for the health of a task without a sample. Its cause is too expensive to write for thousands of tasks.
var (
	unownedHealth    = &furrowv1.Health{State: health.Stalled}
	unreportedHealth = &furrowv1.Health{State: health.Unknown}
)

// inspectedTask is the record of a task with its state, and with its sample if the state comes from one.
type inspectedTask struct {
	*controlstate.Task
	state  string
	health *furrowv1.Health
	sample taskSample
	// isWithdrawn means that the owner answers, but has ceased to report the task.
	isWithdrawn bool
}

func (s *Service) inspectTasks(pipeline *controlstate.Pipeline) []inspectedTask {
	records := s.state.TasksOfPipeline(pipeline.ID)
	tasks := make([]inspectedTask, len(records))
	for index, record := range records {
		task := inspectedTask{Task: record, health: unreportedHealth}
		switch sample := s.sampler.tasks[record.ID]; {
		case record.Owner.IsZero():
			task.state, task.health = stateUnplaced, unownedHealth
		case !s.state.IsLive(record.Owner):
			task.state, task.health = stateUnreachable, unownedHealth
		case s.sampler.isSilent(record.Owner.Name):
			task.state = stateUnreachable
		case sample.isWithdrawn && sample.status.GetEpoch() >= record.Epoch:
			task.state, task.isWithdrawn = stateUnreachable, true
		case sample.status.GetEpoch() < record.Epoch, !s.sampler.isCurrent(sample.queryTime), s.timeline.precedesOngoingLoss(sample.queryTime):
			task.state = stateUnknown
		default:
			task.state, task.health, task.sample = sample.status.GetState(), cmp.Or(sample.status.GetHealth(), unreportedHealth), sample
		}
		tasks[index] = task
	}
	return tasks
}

// addTask adds a task to sum. Rates count only where messages enter or leave the set that sum describes.
func addTask(sum *furrowv1.Activity, task inspectedTask, countsInputs, countsOutputs bool) {
	state, sample := task.state, task.sample
	sum.TaskCounts[state]++
	sum.BacklogCount += sample.status.GetBacklogCount()
	sum.IsBacklogPartial = sum.GetIsBacklogPartial() || !sample.status.GetHasCounts()
	if isKnownToWait(state) {
		sum.WaitingCount++
	}
	if sample.status.GetIsUnderReplicated() {
		sum.UnderReplicatedCount++
	}
	if (countsInputs || countsOutputs) && !sample.hasRates && task.health != unownedHealth {
		sum.IsRatePartial = true
	}
	if countsInputs {
		sum.InputRate += sample.inputRate
	}
	if countsOutputs {
		sum.OutputRate += sample.outputRate
	}
}

func isKnownToWait(state string) bool {
	return state != stateUnknown && query.IsWaiting(taskstatus.State(state))
}

func sumPipeline(pipeline *controlstate.Pipeline, tasks []inspectedTask) *furrowv1.Activity {
	sum, sources, finals := newActivity(), spec.ListSources(pipeline.Spec), spec.ListFinals(pipeline.Spec)
	for _, task := range tasks {
		index := task.ID.StageIndex()
		stage := pipeline.Spec.GetStages()[index]
		if addTask(sum, task, slices.Contains(sources, index) || stage.GetSource() != nil, slices.Contains(finals, index)); stage.GetSink() != nil {
			sum.OutputRate += task.sample.inputRate
		}
	}
	return sum
}
