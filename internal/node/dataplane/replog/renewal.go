package replog

import (
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
)

// renewalDelay is how long a fenced owner waits to learn of its successor, and the pause after a failed renewal.
const renewalDelay = 2 * time.Second

// epochRenewer gives a fenced owner a new epoch if the task's record keeps naming it. The fence then came from a
// tentative failover whose assignment did not commit. That affects all tasks of a node at once, typically while
// consensus is slow, so they share one proposal at a time.
type epochRenewer struct {
	env     platform.Env
	control Control
	alarm   *platform.Alarm
	// fencedEpochs holds the tasks that were fenced at least renewalDelay ago.
	fencedEpochs map[ident.TaskID]uint64
	isProposing  bool
}

func newEpochRenewer(env platform.Env, control Control) *epochRenewer {
	r := &epochRenewer{env: env, control: control, fencedEpochs: map[ident.TaskID]uint64{}}
	r.alarm = platform.NewAlarm(env.Clock, r.proposeRenewals)
	return r
}

func (r *epochRenewer) renewIfUnreplaced(task ident.TaskID, epoch uint64) {
	r.env.Clock.AfterFunc(renewalDelay, func() {
		r.fencedEpochs[task] = max(r.fencedEpochs[task], epoch)
		r.alarm.FireWithin(0)
	})
}

func (r *epochRenewer) proposeRenewals() {
	if r.isProposing {
		return
	}
	var renewals []controlstate.Operation
	for _, task := range slices.Sorted(maps.Keys(r.fencedEpochs)) {
		record, found := r.control.State().Task(task)
		if !found || record.Epoch != r.fencedEpochs[task] || record.Owner != r.env.Self {
			delete(r.fencedEpochs, task)
		} else if len(renewals) < maxTasksPerProposal {
			renewals = append(renewals, controlstate.Assign{
				Task: task, Epoch: record.Epoch, Owner: record.Owner, Standby: record.Standby, SecondStandby: record.SecondStandby,
			})
		}
	}
	if len(renewals) == 0 {
		return
	}
	r.env.Logger.Info("epoch renewal proposed", "task_count", len(renewals))
	r.isProposing = true
	r.control.Propose(0, renewals, renewalDelay, func(_ []error, err error) {
		if r.isProposing = false; err != nil {
			r.alarm.Reset(renewalDelay)
		} else {
			r.alarm.Reset(0)
		}
	})
}
