package runner

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
)

const (
	// releaseDelay lets the tasks of a node share a proposal, and separates its retries.
	releaseDelay   = time.Second
	releaseTimeout = 30 * time.Second
)

// codeReleaser tells the control plane which retired code the tasks of this node no longer need, and which of them have ended.
type codeReleaser struct {
	control     Control
	alarm       *platform.Alarm
	pending     []controlstate.Operation
	isProposing bool
}

func newCodeReleaser(clock platform.Clock, control Control) *codeReleaser {
	r := &codeReleaser{control: control}
	r.alarm = platform.NewAlarm(clock, r.proposePending)
	return r
}

// releaseCode requires that the task runs its current code, and that a checkpoint in its log covers all steps of
// retired code. The release waits for the commit of that checkpoint, and of a record that states it: a claimant
// runs without an assignment, so only the log can tell it that its code is released.
func (r *codeReleaser) releaseCode(task *ownedTask) {
	revision := task.pipeline.GetCodeRevision(task.id.StageIndex())
	if revision <= task.minRevision {
		return
	}
	task.minRevision = revision
	if record, found := r.control.State().Task(task.id); found && slices.ContainsFunc(task.pipeline.RetiredCode, record.MayNeedCode) {
		task.writer.Append(&steplogpb.Record{MinRevision: revision})
		task.writer.AfterCommit(func() {
			r.queueOperation(controlstate.SetMinRevision{Task: task.id, Epoch: task.epoch, Revision: revision})
		})
	}
}

// reportEnd frees the resources of a removed task, once its last step has committed.
func (r *codeReleaser) reportEnd(task *ownedTask) {
	if !task.pipeline.HasTaskEnded(task.id) {
		task.writer.AfterCommit(func() { r.queueOperation(controlstate.EndTask{Task: task.id}) })
	}
}

func (r *codeReleaser) releaseTask(task *ownedTask) {
	task.logEvent("task released")
	state := task.writer.State()
	r.queueOperation(controlstate.ReleaseTask{
		Task: task.id, ResultCount: state.Output(steplog.ResultEdge).Sequence, DeadLetterCount: state.Output(steplog.DeadLetterEdge).Sequence,
	})
}

func (r *codeReleaser) queueOperation(operation controlstate.Operation) {
	r.pending = append(r.pending, operation)
	r.alarm.FireWithin(releaseDelay)
}

func (r *codeReleaser) proposePending() {
	count := len(r.pending)
	if r.isProposing || count == 0 {
		return
	}
	r.isProposing = true
	r.control.Propose(0, r.pending, releaseTimeout, func(_ []error, err error) {
		if r.isProposing = false; err == nil { // If an operation was refused, the task's next owner repeats it.
			r.pending = slices.Delete(r.pending, 0, count)
		}
		r.alarm.FireWithin(releaseDelay)
	})
}
