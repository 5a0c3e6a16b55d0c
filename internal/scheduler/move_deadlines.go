package scheduler

import (
	"cmp"
	"maps"
	"time"

	"furrow.example/furrow/internal/controlstate"
	"furrow.example/furrow/internal/ident"
)

// moveDeadlines holds when each move that this node has noticed must have ended. Only the node that started a move
// knows whether it is still in progress, and that node may have failed.
type moveDeadlines map[observedMove]time.Duration

type observedMove struct {
	task   ident.TaskID
	epoch  uint64
	target string
}

func newObservedMove(task *controlstate.Task) observedMove {
	return observedMove{task: task.ID, epoch: task.Epoch, target: task.Standby}
}

// mayBeMoving reports whether a move to the standby of task may be in progress.
func (d moveDeadlines) mayBeMoving(task *controlstate.Task, now time.Duration) bool {
	if !task.IsMoveTarget {
		return false
	}
	observed := newObservedMove(task)
	d[observed] = cmp.Or(d[observed], now+MaxReadinessTimeout+proposalTimeout)
	return now < d[observed]
}

func (d moveDeadlines) deleteEnded(state *controlstate.State) {
	maps.DeleteFunc(d, func(observed observedMove, _ time.Duration) bool {
		task, found := state.Task(observed.task)
		return !found || newObservedMove(task) != observed
	})
}
