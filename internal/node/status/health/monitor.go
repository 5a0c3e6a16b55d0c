package health

import (
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/spool"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/platform"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	sampleInterval = time.Second
	// recentDeadLetterAge is how long a dead letter counts after a consumer has acknowledged it.
	recentDeadLetterAge = time.Minute
)

// Runner is the part of runner.Service that a Monitor reads.
type Runner interface {
	ListStatuses() []taskstatus.Status
}

// TaskStatus is the status of a task that this node owns, with its assessment.
type TaskStatus struct {
	taskstatus.Status
	Health *furrowv1.Health
	// ConsumerLags has one element for each of Consumers.
	ConsumerLags []time.Duration
	// DetectionTime is the time from the silence of the previous owner until AcquisitionTime. It is
	// zero if that owner did not fail, or if this node was not told of its silence.
	DetectionTime time.Duration

	inputDelay          delay
	hasRecentDeadLetter bool
	isAwaitingArtifacts bool
	// hasOwnDeadLetter means that a dead letter has followed a sample of this epoch.
	hasOwnDeadLetter bool
}

// Monitor samples the counts of this node's tasks and spools. Its measurements of a task start anew with each epoch.
type Monitor struct {
	// DescribeDownloads, if not nil, is artifact.Service.DescribeDownloads.
	DescribeDownloads func(stage *furrowv1.StageSpec) string
	// ListSpoolBacklogs is spool.Service.ListBacklogs. By default it returns none.
	ListSpoolBacklogs func() []spool.Backlog

	nodeName      string
	spoolProgress map[spoolKey]progress
	clock         platform.Clock
	state         *controlstate.State
	runner        Runner
	detection     *detectionTimer
	histories     map[ident.TaskID]taskHistory
}

type taskHistory struct {
	epoch     uint64
	inputs    progress
	consumers map[consumerKey]progress
	// deadLetterCount is valid if hasCounts. Its last increase is recent until deadLetterDeadline.
	hasCounts          bool
	deadLetterCount    uint64
	deadLetterDeadline time.Duration
}

type consumerKey struct {
	name          string
	isDeadLetters bool
}

// NewMonitor starts to sample the tasks of runner.
func NewMonitor(env platform.Env, control Control, detector Detector, runner Runner) *Monitor {
	m := &Monitor{nodeName: env.Self.Name, clock: env.Clock, state: control.State(), runner: runner, detection: newDetectionTimer(env, control, detector)}
	m.ListSpoolBacklogs = func() []spool.Backlog { return nil }
	m.clock.AfterFunc(sampleInterval, m.sampleTasks)
	return m
}

// ListStatuses assesses each task that this node owns, sorted by task.
func (m *Monitor) ListStatuses() (statuses []TaskStatus) {
	now := m.clock.Now()
	for _, current := range m.runner.ListStatuses() {
		pipeline, found := m.state.Pipeline(current.Task.Pipeline())
		if !found {
			continue
		}
		history := m.getHistory(current)
		hasUnsampledDeadLetter := history.hasCounts && current.DeadLetterCount > history.deadLetterCount
		status := TaskStatus{
			Status:              current,
			DetectionTime:       m.detection.getDetectionTime(current),
			inputDelay:          history.inputs.measureDelay(now, countInputs(current)),
			hasRecentDeadLetter: hasUnsampledDeadLetter || now < history.deadLetterDeadline,
			hasOwnDeadLetter:    hasUnsampledDeadLetter || history.deadLetterDeadline > 0,
		}
		for _, consumer := range current.Consumers {
			key, counts := countConsumed(consumer)
			status.ConsumerLags = append(status.ConsumerLags, history.consumers[key].measureDelay(now, counts).lag)
		}
		if current.State == taskstatus.Recovering && current.Cause == taskstatus.CauseOther && m.DescribeDownloads != nil {
			if progress := m.DescribeDownloads(pipeline.GetTaskStage(current.Task)); progress != "" {
				status.Reason, status.isAwaitingArtifacts = progress, true
			}
		}
		status.Health = assessTask(Subject{Record: pipeline, Task: current.Task}, status)
		statuses = append(statuses, status)
	}
	return statuses
}

func (m *Monitor) getHistory(status taskstatus.Status) taskHistory {
	if history := m.histories[status.Task]; history.epoch == status.Epoch {
		return history
	}
	return taskHistory{}
}

func (m *Monitor) sampleTasks() {
	m.clock.AfterFunc(sampleInterval, m.sampleTasks)
	now, histories := m.clock.Now(), map[ident.TaskID]taskHistory{}
	for _, status := range m.runner.ListStatuses() {
		previous := m.getHistory(status)
		history := taskHistory{
			epoch: status.Epoch, inputs: previous.inputs,
			hasCounts: status.HasCounts, deadLetterCount: status.DeadLetterCount, deadLetterDeadline: previous.deadLetterDeadline,
		}
		if !previous.hasCounts && status.HasCounts {
			history.inputs = progress{} // The counts of earlier epochs are not progress.
		}
		history.inputs = history.inputs.withSample(now, countInputs(status))
		if len(status.Consumers) > 0 {
			history.consumers = map[consumerKey]progress{}
		}
		for _, consumer := range status.Consumers {
			key, counts := countConsumed(consumer)
			history.consumers[key] = previous.consumers[key].withSample(now, counts)
		}
		if previous.hasCounts && status.DeadLetterCount > previous.deadLetterCount {
			history.deadLetterDeadline = now + recentDeadLetterAge
		}
		histories[status.Task] = history
	}
	m.histories = histories
	m.sampleSpools(now)
}

// countInputs counts a task that cannot run as having a waiting input, because it may not know its backlog.
func countInputs(status taskstatus.Status) queueCounts {
	counts := queueCounts{completedCount: status.InputCount, waitingCount: status.BacklogCount}
	switch status.State {
	case taskstatus.Running:
	case taskstatus.Paused:
		counts.waitingCount = 0
	default:
		counts.waitingCount = max(1, counts.waitingCount)
	}
	return counts
}

func countConsumed(consumer taskstatus.Consumer) (consumerKey, queueCounts) {
	return consumerKey{name: consumer.Name, isDeadLetters: consumer.IsDeadLetters},
		queueCounts{completedCount: consumer.AcknowledgedCount, waitingCount: consumer.UnacknowledgedCount}
}
