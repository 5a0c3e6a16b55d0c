package scheduler

import (
	"errors"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/node/controlplane/placement"
)

const (
	// maxReadinessTimeout is how long the target of a move may take to copy the task's log and to start its instance.
	maxReadinessTimeout   = time.Minute
	readinessPollInterval = 500 * time.Millisecond
)

var (
	errLaunchFailed       = errcode.New(errcode.Conflict, "the task's code does not start on the target")
	errWithinLargeMessage = errcode.New(errcode.Unavailable, "the task is still transferring a large message")
)

// StandbyCheck asks the named node whether it is ready to take over task. isDownloading means that it lacks the task's artifacts.
type StandbyCheck func(node string, task ident.TaskID, done func(isReady, hasLaunchFailed, isDownloading bool))

// OwnerCheck asks the named owner of task whether a move would repeat the transfer of a large message.
type OwnerCheck func(node string, task ident.TaskID, done func(isWithinLargeMessage bool))

// SetOwnerCheck lets moves wait for the end of a large message.
func (s *Scheduler) SetOwnerCheck(check OwnerCheck) { s.view.checkOwner = check }

// move is a planned migration.
type move struct {
	task   ident.TaskID
	target string
	// If the target is not ready by deadline, an optional move ends, and so does one that needs a large copy. Any other
	// proceeds, and the new owner reads what it lacks from the other replicas, which only prolongs the interruption.
	// Every move ends if the task's code fails to start on the target.
	deadline   time.Duration
	isOptional bool
	// isRequested means that an operator has asked for the move.
	isRequested bool
	// id, if not 0, is the Task.MoveID to use instead of a random one.
	id uint32
	// messageDeadline ends the wait for a large message. A requested move then proceeds, and any other ends.
	messageDeadline time.Duration
}

// mover performs a move as a failover to the standby: it makes the target the standby, waits until that is ready, and
// makes it the owner. A move that stops halfway leaves only another standby.
type mover struct {
	*view
	checkStandby StandbyCheck
	// isDeferred selects ProposeDeferred instead of Submit.
	isDeferred bool
}

func (m *mover) startMove(planned move, done func(error)) {
	if planned.messageDeadline = planned.deadline; !planned.isRequested {
		planned.messageDeadline = m.env.Clock.Now() + maxReadinessTimeout
	}
	task, target, err := m.validateMove(planned)
	switch {
	case err != nil || task.Owner == target.Member:
		done(err)
	case !m.state.IsLive(task.Owner):
		m.finishMove(task, target, done)
	default:
		standbys := placement.GetStandbys(task)
		if standbys.First != planned.target && m.newPlanner().NeedsSecondStandby(task) {
			standbys.Second = standbys.First // It stays prepared, during the move and after it.
		}
		standbys.First = planned.target
		change := newSetStandby(task, standbys)
		if change.MoveID = planned.id; planned.id == 0 {
			change.MoveID = drawMoveID(m.env, planned.isRequested)
		}
		m.submitOperation(change, func(err error) {
			if err != nil {
				done(err)
				return
			}
			m.pollTarget(planned, task.Epoch, done)
		})
	}
}

// readiness holds the answers of the target and of the owner of a move.
type readiness struct{ isReady, hasLaunchFailed, isDownloading, isWithinLargeMessage bool }

// checkReadiness asks both nodes at once.
func (m *mover) checkReadiness(planned move, done func(readiness)) {
	var answers readiness
	task, found := m.state.Task(planned.task)
	asksOwner := found && m.checkOwner != nil && m.detector.Health(task.Owner.Name) == detector.Alive
	pendingCount := 1
	finishCheck := func() {
		if pendingCount--; pendingCount == 0 {
			done(answers)
		}
	}
	if asksOwner {
		pendingCount++
		m.checkOwner(task.Owner.Name, task.ID, func(isWithinLargeMessage bool) {
			answers.isWithinLargeMessage = isWithinLargeMessage
			finishCheck()
		})
	}
	m.checkStandby(planned.target, planned.task, func(isReady, hasLaunchFailed, isDownloading bool) {
		answers.isReady, answers.hasLaunchFailed, answers.isDownloading = isReady, hasLaunchFailed, isDownloading
		finishCheck()
	})
}

func (m *mover) pollTarget(planned move, expectedEpoch uint64, done func(error)) {
	m.checkReadiness(planned, func(answers readiness) {
		task, target, err := m.validateMove(planned)
		pollAgain := func() {
			m.env.Clock.AfterFunc(readinessPollInterval, func() { m.pollTarget(planned, expectedEpoch, done) })
		}
		switch {
		case err != nil || task.Owner == target.Member:
			done(err)
		case task.Epoch != expectedEpoch:
			done(errcode.New(errcode.Conflict, "move task %s: it was assigned to node %q during the move", task.ID, task.Owner.Name))
		case task.Standby != planned.target:
			done(errcode.New(errcode.Conflict, "move task %s: node %q became its standby during the move", task.ID, task.Standby))
		case answers.hasLaunchFailed && !answers.isReady:
			done(errLaunchFailed)
		case answers.isWithinLargeMessage && m.env.Clock.Now() < planned.messageDeadline:
			pollAgain()
		case answers.isWithinLargeMessage && !planned.isRequested:
			done(errWithinLargeMessage)
		case answers.isReady:
			m.finishMove(task, target, done)
		case m.env.Clock.Now() < planned.deadline, answers.isDownloading && planned.isOptional: // Another target would start the download anew.
			pollAgain()
		case planned.isOptional:
			done(errcode.New(errcode.Unavailable, "move task %s: node %q did not become ready", task.ID, planned.target))
		case answers.isDownloading:
			done(errcode.New(errcode.Unavailable, "move task %s: node %q is still downloading its artifacts; repeat the move later", task.ID, planned.target))
		case m.newPlanner().NeedsLargeCopy(task, planned.target):
			done(errcode.New(errcode.Unavailable, "move task %s: node %q is still copying its state; repeat the move later", task.ID, planned.target))
		default:
			m.finishMove(task, target, done)
		}
	})
}

func (m *mover) finishMove(task *controlstate.Task, target *controlstate.Node, done func(error)) {
	assignment := newPlan(m.state, m.getCondition, nil).assignTask(task, target.Member)
	m.submitOperation(assignment.operation, func(err error) {
		if err == nil {
			m.logAssignment(task, assignment.operation.(controlstate.Assign), true)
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
	if task.Owner != target.Member && m.state.IsLive(task.Owner) && placement.HasLostMostWitnesses(m.state, task) {
		return nil, nil, errcode.New(errcode.Conflict, "move task %s: most of its witnesses are down, so it would stop until they return", task.ID)
	}
	return task, target, nil
}

func (m *mover) submitOperation(operation controlstate.Operation, done func(error)) {
	finish := func(results []error, err error) {
		if err == nil {
			err = results[0]
		}
		done(err)
	}
	if operations := []controlstate.Operation{operation}; m.isDeferred {
		m.control.ProposeDeferred(operations, m.env.Network.TimeScale().ScaleInterval(proposalTimeout), finish)
	} else {
		m.control.Submit(0, operations, proposalTimeout, finish)
	}
}

// isTargetAtFault reports whether planned has ended with err because its target did not become ready.
func (m *mover) isTargetAtFault(planned move, err error) bool {
	return errors.Is(err, errLaunchFailed) || err != nil && !errors.Is(err, errWithinLargeMessage) && m.env.Clock.Now() >= planned.deadline
}
