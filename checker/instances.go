package checker

import (
	"slices"
	"time"
)

// instanceRank orders the instances of a task: by epoch, then by the time of their first step outside replay.
type instanceRank struct{ epoch, ordinal uint64 }

func (r instanceRank) isBefore(other instanceRank) bool {
	return r.epoch < other.epoch || r.epoch == other.epoch && r.ordinal < other.ordinal
}

// instanceTable checks that recovery rewinds only replaced tasks, and only to their last checkpoint: P3.
//
// An instance is active from its first step outside replay. Before that it may be a standby, whose restores and
// replays have no effect.
type instanceTable struct {
	*findings
	// instances holds the open instances, by node and id.
	instances     map[string]map[uint64]*instance
	tasks         []taskInstances
	lastFaultTime map[string]time.Duration
}

type instance struct {
	// rank is zero until the instance is active.
	rank instanceRank
	// startedSteps holds the steps of the snapshots that certainly started a checkpoint, and are not known to have committed.
	startedSteps []uint64
	// hasStepped is false at the start and after a restore. resumedAt is the step count from which the instance then
	// continued, and checkpointAtResume the task's checkpointStep at the restore, or else at the first step.
	hasStepped, isRestored        bool
	resumedAt, checkpointAtResume uint64
}

func (i *instance) isActive() bool { return i.rank != instanceRank{} }

type taskInstances struct {
	activeCount uint64
	// newest is the highest rank, and newestSince the time at which that instance became active.
	newest      instanceRank
	newestSince time.Duration
	// newestEpoch is the latest epoch of that instance, which can grow while it runs.
	newestEpoch uint64
	// newestBallot is its latest ballot. A restart keeps the ballot and increases the epoch.
	newestBallot uint64
	newestNode   string
	// checkpointStep is the step of the newest checkpoint that is known to have committed. A commit cannot be seen
	// from outside, but an instance has one checkpoint in progress at a time, so its next snapshot implies it. With
	// Stage.HasFinalSnapshots it may have several, so a step after the earlier snapshot must be fixed too.
	checkpointStep uint64
	// snapshotSteps holds the steps after checkpointStep at which any instance has taken a snapshot.
	snapshotSteps []uint64
}

func newInstanceTable(findings *findings) *instanceTable {
	return &instanceTable{
		findings:      findings,
		instances:     map[string]map[uint64]*instance{},
		tasks:         make([]taskInstances, len(findings.topology.Endpoints)),
		lastFaultTime: map[string]time.Duration{},
	}
}

func (t *instanceTable) getInstance(node string, id uint64) *instance {
	if t.instances[node] == nil {
		t.instances[node] = map[uint64]*instance{}
	}
	if t.instances[node][id] == nil {
		t.instances[node][id] = &instance{}
	}
	return t.instances[node][id]
}

func (t *instanceTable) remove(node string, id uint64) { delete(t.instances[node], id) }
func (t *instanceTable) removeAll(node string)         { delete(t.instances, node) }
func (t *instanceTable) observeFault(node string)      { t.lastFaultTime[node] = t.now }

// observeStep returns the rank of the instance that ran the step.
func (t *instanceTable) observeStep(node string, event *Stepped) instanceRank {
	current := t.getInstance(node, event.Instance)
	if !current.hasStepped {
		current.hasStepped, current.resumedAt = true, event.Position.Step-1
		if !current.isRestored {
			current.checkpointAtResume = t.tasks[event.Task].checkpointStep
		}
	}
	if event.IsReplay {
		t.coverage.ReplayedSteps++
		if current.isActive() {
			t.report(LocalRecovery, "%v on node %s replayed step %d although its instance was not replaced",
				event.Task, node, event.Position.Step)
		}
	} else if !current.isActive() {
		t.activate(node, current, event)
	}
	if task := &t.tasks[event.Task]; !event.IsReplay && current.rank == task.newest {
		task.newestEpoch = max(task.newestEpoch, event.Epoch)
		task.newestBallot = event.Ballot
	}
	return current.rank
}

func (t *instanceTable) activate(node string, current *instance, event *Stepped) {
	task := &t.tasks[event.Task]
	if event.Ballot == 0 || event.Ballot > event.Epoch {
		t.report(LocalRecovery, "%v on node %s has ballot %d: expected 1 to its epoch %d", event.Task, node, event.Ballot, event.Epoch)
	}
	task.activeCount++
	current.rank = instanceRank{epoch: event.Epoch, ordinal: task.activeCount}
	if current.rank.isBefore(task.newest) {
		return // A fenced instance. Its outputs must not be accepted.
	}
	// The ballot may have grown since the last step. Only a restart increases the difference between epoch and ballot.
	hasIncrementGrown := node == task.newestNode && event.Epoch-event.Ballot > task.newestEpoch-task.newestBallot
	isRestart := event.Epoch == task.newest.epoch || event.Epoch == task.newestEpoch || event.Ballot == task.newestBallot || hasIncrementGrown
	if task.activeCount > 1 && isRestart && t.lastFaultTime[node] <= task.newestSince {
		t.report(LocalRecovery, "%v was restarted on node %s with epoch %d and ballot %d, without a fault on that node",
			event.Task, node, event.Epoch, event.Ballot)
	}
	if current.resumedAt < current.checkpointAtResume {
		t.reportLoss(t.topology.Endpoints[event.Task].Pipeline, LocalRecovery,
			"%v on node %s recovered from step %d: its last checkpoint is at step %d or later",
			event.Task, node, current.resumedAt, current.checkpointAtResume)
	} else if event.Position.Step <= task.checkpointStep {
		t.reportLoss(t.topology.Endpoints[event.Task].Pipeline, LocalRecovery,
			"%v on node %s ran step %d as its first new one: its last checkpoint is at step %d or later",
			event.Task, node, event.Position.Step, task.checkpointStep)
	}
	task.newest, task.newestSince, task.newestNode = current.rank, t.now, node
}

func (t *instanceTable) observeSnapshot(node string, event *Snapshotted, fixedStep uint64) {
	current, task := t.getInstance(node, event.Instance), &t.tasks[event.Task]
	// A final snapshot follows new steps, and waits for no earlier checkpoint. That one may have its own record after its step.
	hasCommitted := func(step uint64) bool {
		return !t.topology.hasFinalSnapshots(event.Task) || step < fixedStep || step == fixedStep && event.Step <= step
	}
	for len(current.startedSteps) > 0 && hasCommitted(current.startedSteps[0]) {
		task.checkpointStep, current.startedSteps = max(task.checkpointStep, current.startedSteps[0]), current.startedSteps[1:]
	}
	task.snapshotSteps = slices.DeleteFunc(task.snapshotSteps, func(step uint64) bool { return step <= task.checkpointStep })
	// A replay repeats the snapshots of earlier instances, even after its last step, and even if their checkpoints never
	// completed. Such a snapshot starts no checkpoint.
	isRepeated := slices.Contains(task.snapshotSteps, event.Step)
	if !isRepeated {
		task.snapshotSteps = append(task.snapshotSteps, event.Step)
	}
	if !isRepeated || current.isActive() {
		current.startedSteps = append(current.startedSteps, event.Step)
	}
}

func (t *instanceTable) observeRestore(node string, event *Restored) {
	t.coverage.Restores++
	current := t.getInstance(node, event.Instance)
	current.hasStepped, current.isRestored, current.checkpointAtResume = false, true, t.tasks[event.Task].checkpointStep
	if event.IsDamaged {
		t.report(Durability, "%v on node %s was given a snapshot that the task did not write", event.Task, node)
	}
	if current.isActive() {
		t.report(LocalRecovery, "%v on node %s was restored to step %d although its instance was not replaced",
			event.Task, node, event.Step)
	}
}
