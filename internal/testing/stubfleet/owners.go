package stubfleet

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

// These follow the reviews of witnesses in package replog.
const (
	reviewSpreadPerNode    = 10 * time.Millisecond
	minOptionalChangeDelay = 4 * time.Second
)

func (s *stub) listRunningTasks() []*controlstate.Task {
	if s.lossTime != 0 {
		return nil
	}
	return s.fleet.state.TasksOwnedBy(s.host.Name)
}

func (s *stub) reportLoad() {
	if tasks := s.listRunningTasks(); len(tasks) > 0 {
		report := controlstate.SetLoad{Task: tasks[0].ID, Epoch: tasks[0].Epoch, KiBPerSecond: 10}
		s.fleet.agent.Control.ProposeDeferred([]controlstate.Operation{report}, requestTimeout, nil)
	}
}

// listWitnessChanges returns the operations that give tasks the witnesses that placement prefers.
func (f *Fleet) listWitnessChanges(tasks []*controlstate.Task) (changes []controlstate.Operation) {
	for _, task := range tasks {
		if members := f.agent.Placement.ChooseWitnesses(task.ID); !slices.Equal(members, task.Witnesses.Members) {
			change := controlstate.TaskWitnessChange{Task: task.ID, Epoch: task.Epoch, Generation: controlstate.ComputeNextRange(task.GetBaseBallot())}
			changes = append(changes, f.state.ShortenWitnessChange(controlstate.SetWitnesses{Tasks: []controlstate.TaskWitnessChange{change}, Members: members}))
		}
	}
	return changes
}

// scheduleWitnessReview proposes the changes that a review finds, if they are still due after the delay of an optional one.
func (f *Fleet) scheduleWitnessReview(s *stub) {
	f.World.After(f.World.DrawDuration(time.Duration(len(f.stubs))*reviewSpreadPerNode), func() {
		f.scheduleWitnessReview(s)
		if s.isReviewing || len(f.listWitnessChanges(s.listRunningTasks())) == 0 {
			return
		}
		s.isReviewing = true
		f.World.After(minOptionalChangeDelay+f.World.DrawDuration(minOptionalChangeDelay), func() {
			changes := f.listWitnessChanges(s.listRunningTasks())
			if s.isReviewing = len(changes) > 0; s.isReviewing {
				f.meter.witnessChangeCount += len(changes)
				f.agent.Control.ProposeDeferred(changes, requestTimeout, func([]error, error) { s.isReviewing = false })
			}
		})
	})
}
