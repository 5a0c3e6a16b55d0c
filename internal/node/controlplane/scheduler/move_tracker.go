package scheduler

import (
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
)

// moveTracker holds when each move in the control state must have ended. Only the node that started a move knows
// whether it is still in progress, and that node may have failed.
type moveTracker struct {
	clock platform.Clock
	state *controlstate.State
	moves map[ident.TaskID]trackedMove
}

type trackedMove struct {
	id       uint32
	deadline time.Duration
}

func newMoveTracker(clock platform.Clock, state *controlstate.State) *moveTracker {
	tracker := &moveTracker{clock: clock, state: state, moves: map[ident.TaskID]trackedMove{}}
	for _, pipeline := range state.Pipelines() {
		for _, task := range state.TasksOfPipeline(pipeline.ID) {
			tracker.recordChange(task.ID)
		}
	}
	return tracker
}

func (t *moveTracker) recordChange(id ident.TaskID) {
	if task, found := t.state.Task(id); !found || task.MoveID == 0 {
		delete(t.moves, id)
	} else if task.MoveID != t.moves[id].id {
		t.moves[id] = trackedMove{id: task.MoveID, deadline: t.clock.Now() + maxReadinessTimeout + proposalTimeout}
	}
}

// mayBeMoving reports whether a move to the standby of a task may be in progress.
func (t *moveTracker) mayBeMoving(id ident.TaskID) bool { return t.clock.Now() < t.moves[id].deadline }

// requestedMoveBit marks the id of a move that an operator has asked for.
const requestedMoveBit = 1 << 31

func drawMoveID(env platform.Env, isRequested bool) uint32 {
	id := max(1, env.Random.Uint32()&^requestedMoveBit)
	if isRequested {
		id |= requestedMoveBit
	}
	return id
}

func (t *moveTracker) mayBeMovingOnRequest(id ident.TaskID) bool {
	return t.mayBeMoving(id) && t.moves[id].id&requestedMoveBit != 0
}
