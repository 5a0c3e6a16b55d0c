package nodetask

import (
	"cmp"
	"fmt"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/steptiming"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/platform"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// ListStatuses describes this node's tasks of a pipeline, or of all pipelines if that is 0, without their health.
func (s *Service) ListStatuses(pipeline ident.PipelineID) (statuses []*furrowv1.NodeTaskStatus) {
	for _, listed := range platform.ListSortedValues(s.tasks) {
		if (listed.definition != nil || listed.feed.CountBacklog() > 0) && (pipeline == 0 || listed.id.Pipeline() == pipeline) {
			statuses = append(statuses, listed.getStatus())
		}
	}
	return statuses
}

// ListTimings returns the measurements of this node's running tasks, sorted by task.
func (s *Service) ListTimings() (sources []steptiming.Source) {
	for _, listed := range platform.ListSortedValues(s.tasks) {
		if listed.run != nil && listed.run.parts != nil {
			sources = append(sources, steptiming.Source{Task: listed.id, IsPerNode: true, Recorder: listed.run.code.Stepper.Timings})
		}
	}
	return sources
}

func (t *task) getStatus() *furrowv1.NodeTaskStatus {
	condition := t.describeCondition()
	status := &furrowv1.NodeTaskStatus{
		PipelineId: uint64(t.id.Pipeline()), Stage: t.stageName, Node: t.node.env.Self.Name, State: string(condition.State), Reason: condition.Reason,
		Revision: t.definition.GetClusterRevision(), BacklogCount: t.feed.CountBacklog(), SpooledOutputCount: t.feed.CountPendingOutputs(), HasHeldOutputs: t.feed.IsHeld(),
	}
	if t.run == nil || t.run.parts == nil {
		return status
	}
	state := t.run.appender.State()
	status.InputCount, status.OutputCount, status.TimerCount = state.InputCount(), state.OutputCount(), uint64(state.CountTimers())
	status.ExpiredCount, status.Watermark = state.ExpiredCount(), t.run.code.Stepper.Watermarks.Describe()
	var code taskstatus.Status
	t.run.code.AddStatus(&code)
	status.Kind = code.FindKind(t.definition.Revision)
	return status
}

func (t *task) describeCondition() taskstatus.Condition {
	if t.definition == nil {
		return taskstatus.NewCondition(taskstatus.Unplaced, t.feed.Refusal.Error())
	} else if t.run == nil {
		return taskstatus.NewCondition(taskstatus.Ended, t.feed.Refusal.Error())
	}
	condition := t.run.describeCondition()
	if t.removedReader != "" {
		return taskstatus.NewCondition(taskstatus.Waiting, fmt.Sprintf("its reader %q was removed, and the next revision cannot start yet: %s", t.removedReader, t.explainAdoptionDelay()))
	} else if t.adoptionAlarm.IsPending() && condition.Reason == "" {
		condition.Reason = fmt.Sprintf("it runs revision %d until the next can start: %s", t.definition.ClusterRevision, t.explainAdoptionDelay())
	}
	return condition
}

func (t *task) explainAdoptionDelay() string {
	return cmp.Or(t.node.Artifacts.DescribeDownloads(t.findStage()), t.node.Secrets.ExplainMissingValue(t.findStage()), "this node lacks its artifacts")
}

// mayHoldMessages reports whether the task can still emit anything for past events, apart from the input in its spools.
func (t *task) mayHoldMessages() bool {
	r := t.run
	if r == nil {
		return false
	} else if t.describeCondition().State != taskstatus.Running {
		return true
	}
	if directory := r.GetStage().GetSource().GetDirectory(); directory != nil && r.Clock.Now() < r.startTime+2*time.Duration(directory.SettleTimeMs)*time.Millisecond {
		return true // Its first files have yet to settle.
	}
	return r.code.Stepper.Watermarks.HasWaitingMessages()
}

// hasPendingStep requires that mayHoldMessages is false.
func (t *task) hasPendingStep() bool {
	r := t.run
	return r != nil && (r.code.IsWithinBatch() || r.log.CommitIndex() < r.log.LastIndex())
}

// explainStall returns why the task takes no input, or "". The API redacts that.
func (t *task) explainStall() string {
	if t.definition == nil {
		return t.feed.Refusal.Error()
	}
	if condition := t.describeCondition(); condition.State != taskstatus.Running {
		return fmt.Sprintf("its task is %s: %s", condition.State, condition.Reason)
	}
	return ""
}

func (r *run) describeCondition() taskstatus.Condition {
	if failure, _ := r.supervisor.GetLastFailure(); failure.State != "" {
		return failure
	} else if r.parts == nil {
		return taskstatus.NewCondition(taskstatus.Recovering, "the task reads its log")
	}
	waiting, isWaiting := r.code.Stepper.DescribeRetries()
	switch condition, isStarting := r.code.DescribeStart(func(ident.TaskID) bool { return false }); {
	case isWaiting && !r.Pipeline.IsPaused:
		return waiting
	case isStarting:
		condition.Reason = cmp.Or(r.task.node.Artifacts.DescribeDownloads(r.GetStage()), condition.Reason)
		return condition
	case r.Pipeline.IsPaused:
		return taskstatus.NewCondition(taskstatus.Paused, "the pipeline is paused")
	case r.task.feed.IsOutputFull():
		return taskstatus.NewCondition(taskstatus.Blocked, r.task.feed.DescribeFullOutput())
	case r.throttle.IsBlocked():
		space := r.log.MeasureDiskSpace()
		return taskstatus.NewCondition(taskstatus.Blocked, fmt.Sprintf("the disk of node %s is too full for the next step: %d of %d bytes are free",
			space.Node, space.FreeBytes, space.CapacityBytes))
	}
	return taskstatus.NewCondition(taskstatus.Running, "")
}
