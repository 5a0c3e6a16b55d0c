package controlstate

import (
	"fmt"
	"slices"

	"furrow.example/furrow/internal/model/ident"
)

// Assign gives a task whose epoch is Epoch a new owner, standby and epoch. A zero Owner leaves it unplaced.
// It does not read the owner's record, so failovers never conflict with membership changes; a task that is assigned
// to a failed node fails over again.
type Assign struct {
	Task          ident.TaskID
	Epoch         uint64
	Owner         ident.Member
	Standby       string
	SecondStandby string
	// EnablesClaims sets Task.HasClaims.
	EnablesClaims bool
	// IsLogOnly is the value of Task.IsLogOnly.
	IsLogOnly bool
}

func (o Assign) String() string {
	return fmt.Sprintf("assign task %s at epoch %d to node %q", o.Task, o.Epoch, o.Owner.Name)
}
func (o Assign) addKeys(keys *ConflictKeys) { keys.addTask(o.Task) }

func (o Assign) apply(state *State) verdict {
	task, result := state.matchTask(o.Task, o.Epoch)
	if result == succeeded {
		state.storeTask(*state.PredictAssignment(&task, o))
	}
	return result
}

// SetStandby changes both standbys of a task whose epoch is Epoch.
type SetStandby struct {
	Task          ident.TaskID
	Epoch         uint64
	Standby       string
	SecondStandby string
	// MoveID is the value of Task.MoveID.
	MoveID uint32
}

func (o SetStandby) String() string {
	return fmt.Sprintf("set the standby of task %s at epoch %d to node %q", o.Task, o.Epoch, o.Standby)
}
func (o SetStandby) addKeys(keys *ConflictKeys) { keys.addTask(o.Task) }

func (o SetStandby) apply(state *State) verdict {
	task, result := state.matchTask(o.Task, o.Epoch)
	if result == succeeded && (task.Standby != o.Standby || task.SecondStandby != o.SecondStandby || task.MoveID != o.MoveID) {
		task.Standby, task.SecondStandby, task.MoveID = o.Standby, o.SecondStandby, o.MoveID
		state.storeTask(task)
	}
	return result
}

// SetLoad records the measured rate of a task whose epoch is Epoch.
type SetLoad struct {
	Task         ident.TaskID
	Epoch        uint64
	KiBPerSecond uint32
}

func (o SetLoad) String() string {
	return fmt.Sprintf("set the load of task %s at epoch %d to %d KiB/s", o.Task, o.Epoch, o.KiBPerSecond)
}
func (o SetLoad) addKeys(keys *ConflictKeys) { keys.addTask(o.Task) }

func (o SetLoad) apply(state *State) verdict {
	task, result := state.matchTask(o.Task, o.Epoch)
	if result == succeeded {
		task.KiBPerSecond = o.KiBPerSecond
		state.storeTask(task)
	}
	return result
}

// TaskWitnessChange names a task, its expected epoch and its new witness generation.
type TaskWitnessChange struct {
	Task       ident.TaskID
	Epoch      uint64
	Generation uint64
}

// SetWitnesses gives all of Tasks the witnesses Members, or changes none of them. Each task must have the expected
// epoch, and either a lower witness generation or exactly the requested set.
type SetWitnesses struct {
	Tasks   []TaskWitnessChange
	Members []ident.Member
}

func (o SetWitnesses) String() string { return fmt.Sprintf("set the witnesses of tasks %+v", o.Tasks) }

func (o SetWitnesses) addKeys(keys *ConflictKeys) {
	for _, change := range o.Tasks {
		keys.addTask(change.Task)
	}
}

func (o SetWitnesses) apply(state *State) verdict {
	for _, change := range o.Tasks {
		task, result := state.matchTask(change.Task, change.Epoch)
		switch current := task.Witnesses; {
		case result != succeeded:
			return result
		case change.Generation == 0 || len(o.Members) == 0:
			return invalidArgument
		case change.Generation < current.Generation,
			change.Generation == current.Generation && !slices.Equal(current.Members, o.Members):
			return witnessesChanged
		}
	}
	var members []ident.Member
	for _, change := range o.Tasks {
		task, _ := state.matchTask(change.Task, change.Epoch)
		if members == nil {
			members = state.internWitnesses(task.ID, o.Members)
		}
		if change.Generation > task.Witnesses.Generation {
			task.Witnesses = WitnessSet{Generation: change.Generation, Members: members}
			state.storeTask(task)
		}
	}
	return succeeded
}

// matchTask returns a copy of the replicated record of a task, if it has the expected epoch.
func (s *State) matchTask(id ident.TaskID, expectedEpoch uint64) (Task, verdict) {
	task, found := s.loadTask(id)
	switch {
	case !found:
		return Task{}, taskNotFound
	case task.Epoch != expectedEpoch:
		return Task{}, epochChanged
	}
	return *task, succeeded
}

// internWitnesses returns a slice equal to members, shared with a nearby task of the pipeline if possible. Those mostly have
// one set, so a short search finds it, and no table needs reference counts.
func (s *State) internWitnesses(id ident.TaskID, members []ident.Member) []ident.Member {
	if task := s.findTaskWithWitnesses(id, members); task != nil {
		return task.Witnesses.Members
	}
	return slices.Clip(slices.Clone(members))
}

// findTaskWithWitnesses returns a task near id in its pipeline whose witnesses are members, or nil. The pipeline must exist.
func (s *State) findTaskWithWitnesses(id ident.TaskID, members []ident.Member) *Task {
	const searchDistance = 16
	tasks := s.tasksByPipeline[id.Pipeline()]
	index, _ := slices.BinarySearch(tasks.keys, id)
	for _, task := range tasks.values[max(0, index-searchDistance):min(len(tasks.values), index+searchDistance)] {
		if slices.Equal(task.Witnesses.Members, members) {
			return task
		}
	}
	return nil
}
