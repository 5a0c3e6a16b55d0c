package overview

import (
	"fmt"
	"strings"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/node/status/health"
	"furrow.example/furrow/internal/node/status/query/querypb"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// The states of tasks that no owner reports.
const (
	stateUnplaced    = string(taskstatus.Unplaced)
	stateUnreachable = "unreachable"
	stateUnknown     = "unknown"
)

// TaskRow joins the record of a task with the report of its owner. It reads only immutable records.
type TaskRow struct {
	*furrowv1.TaskStatus
	health.Subject
	// Cause classifies Reason, if the owner has reported the task.
	Cause taskstatus.Cause
	// HasConsumers means that the owner can report Consumers. It does so only on request.
	HasConsumers bool
	Consumers    []*furrowv1.Consumer
	// DrainReason says why the task is still on its owner, if that is draining.
	DrainReason string
}

// DescribeTask returns what the control state says about a task. If its owner is live, the row has no state until one
// of its methods completes it.
func DescribeTask(state *controlstate.State, scheduler Scheduler, task *controlstate.Task) *TaskRow {
	pipeline, _ := state.Pipeline(task.ID.Pipeline())
	row := &TaskRow{Subject: health.Subject{Record: pipeline, Task: task.ID}, TaskStatus: &furrowv1.TaskStatus{
		Pipeline:  pipeline.Spec.GetName(),
		Stage:     pipeline.Spec.GetStages()[task.ID.StageIndex()].GetName(),
		Partition: uint32(task.ID.Partition()),
		Id:        task.ID.String(),
		Node:      task.Owner.Name,
		Epoch:     task.Epoch,
		Standby:   task.Standby,

		IsCollector: pipeline.IsCollector(task.ID),
	}}
	switch {
	case state.IsLive(task.Owner):
		if owner, _ := state.Node(task.Owner.Name); owner.Status == controlstate.NodeDraining {
			row.DrainReason = explainDrain(scheduler, task)
		}
		return row
	case task.Owner.IsZero():
		row.State, row.Reason = stateUnplaced, scheduler.ExplainUnplaced(task.ID)
	default:
		row.State, row.Reason = stateUnreachable, fmt.Sprintf("owner %q has failed; %s", task.Owner.Name, scheduler.ExplainUnplaced(task.ID))
		row.IsUnderReplicated = task.Witnesses.Generation > 0 // The owner has one of the copies.
	}
	row.Health = row.AssessUnowned(row.Reason)
	return row
}

func explainDrain(scheduler Scheduler, task *controlstate.Task) string {
	if explanation := scheduler.ExplainMissingTarget(task); explanation != "" {
		return fmt.Sprintf("it cannot leave node %q, because %s", task.Owner.Name, explanation)
	}
	return "it moves when its next owner is ready"
}

// ApplyStatus completes the row with what its owner reported.
func (r *TaskRow) ApplyStatus(status *querypb.TaskStatus) {
	r.Epoch, r.State, r.Reason = status.GetEpoch(), status.GetState(), status.GetReason()
	r.Cause = taskstatus.DecodeCause(status.GetCause(), status.GetReason())
	r.Replicas, r.IsUnderReplicated, r.Consumers = status.GetReplicas(), status.GetIsUnderReplicated(), status.GetConsumers()
	revisions := taskstatus.CodeRevisions{StatelessRevision: status.GetStatelessRevision(), KeyedRevision: status.GetKeyedRevision(), StatefulRevision: status.GetStatefulRevision()}
	r.Kind = revisions.FindKind(r.Record.Revision)
	r.HasConsumers = status.GetHasCounts() && status.GetHealth() != nil
	if status.GetHasCounts() {
		r.InputCount, r.OutputCount = new(status.GetInputCount()), new(status.GetOutputCount())
		r.BacklogCount, r.TimerCount, r.RetainedBytes = new(status.GetBacklogCount()), status.TimerCount, new(status.GetRetainedBytes())
		r.ExpiredCount, r.Watermark = status.GetExpiredCount(), status.GetWatermark()
	}
	if r.Health = status.GetHealth(); r.Health == nil {
		r.markUnassessed()
	}
}

// MarkHealthy completes the row of a task that its owner only listed. lagMs is nil if the owner does not assess tasks.
func (r *TaskRow) MarkHealthy(lagMs *uint64) {
	r.State, r.Health = string(taskstatus.Running), &furrowv1.Health{State: health.Healthy, LagMs: lagMs}
	switch {
	case r.Record.IsPaused:
		r.State, r.Health = string(taskstatus.Paused), r.AssessPaused()
	case lagMs == nil:
		r.markUnassessed()
	}
}

// IsFailingOver reports whether the task has an owner that has not reported it, or has yet to recover it.
func (r *TaskRow) IsFailingOver() bool {
	return r.State == stateUnreachable || r.State == stateUnknown || taskstatus.State(r.State).IsAwaitingRecovery()
}

// MarkUnanswered completes the row of a task whose owner sent no report.
func (r *TaskRow) MarkUnanswered() {
	r.markUnreported(stateUnreachable, fmt.Sprintf("owner %q did not answer", r.GetNode()))
}

// MarkUnstarted completes the row of a task that is missing from the report of its owner.
func (r *TaskRow) MarkUnstarted() {
	r.markUnreported(string(taskstatus.Recovering), fmt.Sprintf("owner %q has not started epoch %d", r.GetNode(), r.GetEpoch()))
}

func (r *TaskRow) markUnreported(state, reason string) {
	r.State, r.Reason, r.Health = state, reason, r.AssessUnreported(reason)
}

func (r *TaskRow) markUnassessed() {
	reason := fmt.Sprintf("owner %q runs a release that measures no health; the task is %s: %s", r.GetNode(), r.GetState(), r.GetReason())
	r.Health = r.AssessUnreported(strings.TrimSuffix(reason, ": "))
}
