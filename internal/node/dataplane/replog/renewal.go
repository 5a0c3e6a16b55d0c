package replog

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/platform"
)

// renewalDelay is how long a node waits for an assignment that a voter should have proposed, and the pause after a
// failed renewal.
const renewalDelay = 2 * time.Second

// successionDelay is that wait after a local takeover has become durable. It ends well before the fenced owner's.
const successionDelay = renewalDelay / 5

// maxRenewalDelay bounds the wait of a successor whose predecessor stays failed. Only the voters then propose anything, in one
// command for each node, and a command for each task would slow them further.
const maxRenewalDelay = 5 * renewalDelay

// epochRenewer assigns a task to this node when a takeover has stopped its owner and no assignment has followed. Both
// the claimant and the fenced owner try, since either may be gone. That affects all tasks of a node at once, typically
// while consensus is slow, so they share one proposal at a time.
type epochRenewer struct {
	env      platform.Env
	control  Control
	detector Detector
	alarm    *platform.Alarm
	renewals []*renewal
	// proposed holds the operations in flight.
	proposed *[]controlstate.Operation
}

// renewal applies while the record of task has epoch.
type renewal struct {
	task  ident.TaskID
	epoch uint64
	// expected names the standbys of a claimant. If it is nil, the record must name this node as the owner.
	expected *controlstate.Task
	// isDue means that renewalDelay has passed.
	isDue bool
}

func newEpochRenewer(env platform.Env, control Control, detector Detector) *epochRenewer {
	r := &epochRenewer{env: env, control: control, detector: detector}
	r.alarm = platform.NewAlarm(env.Clock, r.proposeRenewals)
	return r
}

// renewIfUnreplaced waits for renewalDelay unless isDue.
func (r *epochRenewer) renewIfUnreplaced(task ident.TaskID, epoch uint64, isDue bool) {
	r.addRenewal(&renewal{task: task, epoch: epoch, isDue: isDue})
	r.handleChange(task)
}

// handleChange must follow each change of the record of task, which may be the assignment that a due renewal replaces.
func (r *epochRenewer) handleChange(task ident.TaskID) {
	if slices.ContainsFunc(r.renewals, func(pending *renewal) bool { return pending.task == task && pending.isDue }) {
		r.alarm.FireWithin(0)
	}
}

func (r *epochRenewer) assignIfUnchanged(epoch uint64, expected *controlstate.Task) {
	r.addRenewal(&renewal{task: expected.ID, epoch: epoch, expected: expected})
}

// isRequesting reports whether a takeover of this node waits for the assignment that gives expected.
func (r *epochRenewer) isRequesting(expected *controlstate.Task) bool {
	return r.findTakeover(expected) != nil
}

// hastenTakeover proposes the assignment that gives expected without waiting for the end of renewalDelay.
func (r *epochRenewer) hastenTakeover(expected *controlstate.Task) {
	if takeover := r.findTakeover(expected); takeover != nil {
		takeover.isDue = true
		r.alarm.FireWithin(0)
	}
}

func (r *epochRenewer) findTakeover(expected *controlstate.Task) *renewal {
	for _, other := range r.renewals {
		if other.expected != nil && other.task == expected.ID && other.expected.Epoch == expected.Epoch {
			return other
		}
	}
	return nil
}

func (r *epochRenewer) addRenewal(added *renewal) {
	r.renewals = append(r.renewals, added)
	r.scheduleRenewal(added, r.env.Clock.Now()+maxRenewalDelay)
}

func (r *epochRenewer) scheduleRenewal(added *renewal, deadline time.Duration) {
	r.env.Clock.AfterFunc(renewalDelay, func() {
		if r.env.Clock.Now() < deadline && r.awaitsVoters(added.task, added.epoch) {
			r.scheduleRenewal(added, deadline)
			return
		}
		added.isDue = true
		r.alarm.FireWithin(0)
	})
}

// awaitsVoters reports whether the owner of task in epoch counts as failed, and the command that marks it Down is still to come.
// In a small cluster, the successors of a mass failure are too few to slow the voters.
func (r *epochRenewer) awaitsVoters(task ident.TaskID, epoch uint64) bool {
	state := r.control.State()
	record, found := state.Task(task)
	return state.CountNodes() >= minDeferringClusterSize &&
		found && record.Epoch == epoch && state.IsLive(record.Owner) && r.detector.Health(record.Owner.Name) == detector.Failed
}

// isProposing is false as soon as the proposal has become obsolete. A pushed assignment shows that before the view has the command.
func (r *epochRenewer) isProposing() bool {
	return r.proposed != nil && slices.ContainsFunc(*r.proposed, func(operation controlstate.Operation) bool {
		assign := operation.(controlstate.Assign)
		record, found := r.control.State().Task(assign.Task)
		return found && record.Epoch == assign.Epoch
	})
}

func (r *epochRenewer) proposeRenewals() {
	if r.isProposing() {
		return
	}
	var operations []controlstate.Operation
	var previousOwners []string
	r.renewals = slices.DeleteFunc(r.renewals, func(due *renewal) (isObsolete bool) {
		if !due.isDue {
			return false
		}
		record, found := r.control.State().Task(due.task)
		if !found || record.Epoch != due.epoch {
			return !found || record.Epoch > due.epoch // A claimant can be fenced before its assignment.
		}
		roles := due.expected
		if roles == nil {
			roles = record
		}
		if roles.Owner == r.env.Self && len(operations) < maxTasksPerProposal {
			operations = append(operations, newAssign(record, roles))
			previousOwners = append(previousOwners, record.Owner.Name)
		}
		return roles.Owner != r.env.Self
	})
	if len(operations) == 0 {
		return
	}
	r.env.Logger.Info("epoch renewal proposed", "task_count", len(operations))
	r.proposed = &operations
	r.control.Propose(0, operations, proposalTimeout, func(results []error, err error) {
		for index, result := range results {
			if result == nil && previousOwners[index] != r.env.Self.Name {
				r.logTakeover(operations[index].(controlstate.Assign).Task, previousOwners[index])
			}
		}
		if r.proposed == &operations {
			r.proposed = nil
		}
		if err != nil {
			r.alarm.Reset(renewalDelay)
		} else {
			r.alarm.Reset(0)
		}
	})
}

// proposeTakeover proposes the assignment that turns record into expected once. It has stopped no owner, so nothing depends on it.
func (r *epochRenewer) proposeTakeover(record, expected *controlstate.Task) {
	r.control.Propose(0, []controlstate.Operation{newAssign(record, expected)}, renewalDelay, func(results []error, err error) {
		if err == nil && results[0] == nil {
			r.logTakeover(record.ID, record.Owner.Name)
		}
	})
}

func newAssign(record, roles *controlstate.Task) controlstate.Assign {
	return controlstate.Assign{
		Task: record.ID, Epoch: record.Epoch, Owner: roles.Owner, Standby: roles.Standby, SecondStandby: roles.SecondStandby, IsLogOnly: roles.IsLogOnly,
	}
}

// logTakeover writes the trace event that the proposer of an assignment owes.
func (r *epochRenewer) logTakeover(task ident.TaskID, previousOwner string) {
	if record, found := r.control.State().Task(task); found && record.Owner == r.env.Self {
		r.env.Logger.Info("task assigned", "task", task.String(), "epoch", record.Epoch, "node", r.env.Self.Name, "previous", previousOwner, "planned", false)
	}
}
