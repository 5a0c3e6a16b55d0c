package scheduler

import (
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/controlstate"
	"furrow.example/furrow/internal/ident"
)

// replicaWarmupTime is how long a new standby gets to copy the task's log before it becomes the owner. Whatever it
// still lacks then, it reads from the other replicas, so the time affects only the length of the interruption.
const replicaWarmupTime = 3 * time.Second

// move is a planned migration.
type move struct {
	task   ident.TaskID
	target string
}

// mover performs a move as a failover to the standby: it makes the target the standby, and then the owner.
// A move that stops halfway leaves only another standby.
type mover struct{ *view }

func (m *mover) startMove(planned move, warmupTime time.Duration, done func(error)) {
	task, target, err := m.validateMove(planned)
	if err != nil || task.Owner == target.Member {
		done(err)
		return
	}
	if task.Standby == planned.target || !m.state.IsLive(task.Owner) {
		m.finishMove(planned, task.Epoch, done)
		return
	}
	m.submitOperation(controlstate.SetStandby{Task: task.ID, Epoch: task.Epoch, Standby: planned.target}, func(err error) {
		if err != nil {
			done(err)
			return
		}
		m.env.Clock.AfterFunc(warmupTime, func() { m.finishMove(planned, task.Epoch, done) })
	})
}

func (m *mover) finishMove(planned move, expectedEpoch uint64, done func(error)) {
	task, target, err := m.validateMove(planned)
	if err != nil || task.Owner == target.Member {
		done(err)
		return
	}
	if task.Epoch != expectedEpoch {
		done(errcode.New(errcode.Conflict, "move task %s: it was assigned to node %q during the move", task.ID, task.Owner.Name))
		return
	}
	assignment := newPlan(m.state, m.getCondition, nil).assignTask(task, target.Member)
	m.submitOperation(assignment.operation, func(err error) {
		if err == nil {
			m.logAssignment(task, planned.target, true)
		}
		done(err)
	})
}

func (m *mover) validateMove(planned move) (*controlstate.Task, *controlstate.Node, error) {
	task, found := m.state.Task(planned.task)
	if !found {
		return nil, nil, errcode.New(errcode.NotFound, "move task %s: the task does not exist", planned.task)
	}
	target, found := m.state.Node(planned.target)
	if !found {
		return nil, nil, errcode.New(errcode.NotFound, "move task %s: node %q does not exist", task.ID, planned.target)
	}
	if target.Status != controlstate.NodeUp {
		return nil, nil, errcode.New(errcode.InvalidArgument, "move task %s: node %q is %s", task.ID, planned.target, target.Status)
	}
	if requirement := m.newPlanner().FindUnmetRequirement(task, []*controlstate.Node{target}); requirement != "" {
		return nil, nil, errcode.New(errcode.InvalidArgument, "move task %s: node %q does not have %s", task.ID, planned.target, requirement)
	}
	return task, target, nil
}

func (m *mover) submitOperation(operation controlstate.Operation, done func(error)) {
	m.control.Submit(m.env.Random.Uint64(), []controlstate.Operation{operation}, proposalTimeout, func(results []error, err error) {
		if err == nil {
			err = results[0]
		}
		done(err)
	})
}
