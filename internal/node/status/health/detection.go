package health

import (
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/platform"
)

// Control is the part of control.Service that a Monitor uses.
type Control interface {
	State() *controlstate.State
	Watch(func(controlstate.Change))
}

// Detector is the part of detector.Detector that a Monitor uses.
type Detector interface {
	Watch(listener func(name string, health detector.Health))
	GetSilence(name string) time.Duration
}

// detectionTimer measures the part of a failover that precedes the runner: from the silence of a task's owner until
// this node starts the task. The deciders' notices, which standbys receive, say when the silence began.
type detectionTimer struct {
	env      platform.Env
	state    *controlstate.State
	detector Detector
	// silenceStarts holds the tasks of suspected owners, and movedTasks those that have moved here from one, with their new epoch.
	silenceStarts, movedTasks map[ident.TaskID]silenceStart
}

type silenceStart struct {
	epoch uint64
	time  time.Duration
}

func newDetectionTimer(env platform.Env, control Control, detector Detector) *detectionTimer {
	t := &detectionTimer{
		env: env, state: control.State(), detector: detector,
		silenceStarts: map[ident.TaskID]silenceStart{}, movedTasks: map[ident.TaskID]silenceStart{},
	}
	detector.Watch(t.recordHealth)
	control.Watch(t.recordAssignments)
	return t
}

// getDetectionTime ends where status.RecoveryTime begins, so that their sum is the outage.
func (t *detectionTimer) getDetectionTime(status taskstatus.Status) time.Duration {
	start, found := t.movedTasks[status.Task]
	if !found || start.epoch != status.Epoch {
		return 0
	}
	return max(0, status.AcquisitionTime-start.time)
}

func (t *detectionTimer) recordHealth(name string, health detector.Health) {
	silence := t.detector.GetSilence(name)
	for _, task := range t.state.TasksOwnedBy(name) {
		switch _, isRecorded := t.silenceStarts[task.ID]; {
		case health == detector.Alive && t.state.IsLive(task.Owner):
			delete(t.silenceStarts, task.ID)
		case health != detector.Alive && silence > 0 && !isRecorded:
			// The last heartbeat and the notice have each been in transit.
			t.silenceStarts[task.ID] = silenceStart{epoch: task.Epoch, time: t.env.Clock.Now() - silence - t.env.Network.RoundTripTime("")}
		}
	}
}

func (t *detectionTimer) recordAssignments(change controlstate.Change) {
	for _, id := range change.Tasks {
		task, exists := t.state.Task(id)
		if measured, found := t.movedTasks[id]; found && (!exists || task.Epoch != measured.epoch) {
			delete(t.movedTasks, id)
		}
		if start, found := t.silenceStarts[id]; found && (!exists || task.Epoch != start.epoch) {
			delete(t.silenceStarts, id)
			if exists && task.Owner == t.env.Self {
				t.movedTasks[id] = silenceStart{epoch: task.Epoch, time: start.time}
			}
		}
	}
}
