package health

import (
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector"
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
// this node receives the assignment. The deciders' notices, which standbys receive, say when the silence began.
type detectionTimer struct {
	env      platform.Env
	state    *controlstate.State
	detector Detector
	// silenceStarts holds the tasks of suspected owners, and durations those that have moved here from one.
	silenceStarts map[ident.TaskID]silenceStart
	durations     map[ident.TaskID]detectionTime
}

type silenceStart struct {
	epoch uint64
	time  time.Duration
}

type detectionTime struct {
	epoch    uint64
	duration time.Duration
}

func newDetectionTimer(env platform.Env, control Control, detector Detector) *detectionTimer {
	t := &detectionTimer{
		env: env, state: control.State(), detector: detector,
		silenceStarts: map[ident.TaskID]silenceStart{}, durations: map[ident.TaskID]detectionTime{},
	}
	detector.Watch(t.recordHealth)
	control.Watch(t.recordAssignments)
	return t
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
		if measured, found := t.durations[id]; found && (!exists || task.Epoch != measured.epoch) {
			delete(t.durations, id)
		}
		if start, found := t.silenceStarts[id]; found && (!exists || task.Epoch != start.epoch) {
			delete(t.silenceStarts, id)
			if exists && task.Owner == t.env.Self {
				t.durations[id] = detectionTime{epoch: task.Epoch, duration: t.env.Clock.Now() - start.time}
			}
		}
	}
}
