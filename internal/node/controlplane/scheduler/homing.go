package scheduler

import (
	"errors"
	"slices"
	"time"

	"furrow.example/furrow/internal/base/backoff"
	"furrow.example/furrow/internal/base/rendezvous"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/placement"
	"furrow.example/furrow/internal/platform"
)

const (
	// A node starts one change in each homingInterval. A move takes about 400 messages, so a full cell waits longer.
	homingInterval = time.Second
	busyCellFactor = 2
	// A task stays with a new owner for minResidence, so that takeovers, backlogs and repairs come first. It stays for
	// requestedResidence where an operator has moved it.
	minResidence       = 10 * time.Second
	requestedResidence = time.Hour
	// costlyResidenceFactor prolongs the first for a task whose next standby takes long to start.
	costlyResidenceFactor = 12
	// minTargetUptime is how long a node must have been up to get a role.
	minTargetUptime = 5 * time.Second
	maxHomingCount  = 4
	// A copy must be no larger than the task's traffic in paybackTime, and all copies take 1/uplinkShareDivisor of the link.
	paybackTime        = 30 * time.Minute
	uplinkShareDivisor = 4
)

// homer moves the tasks of this node, and their standbys, toward the homes of their pipelines. Each owner does that for
// itself, because it knows the size of its logs and the state of its link, and a fleet has many to move at once.
type homer struct {
	*view
	mover      *mover
	meters     HomingMeters
	alarm      *platform.Alarm
	residences map[ident.TaskID]*residence
	// changeCount is the number of unfinished changes. The next one may start at nextChangeTime.
	changeCount    int
	nextChangeTime time.Duration
}

// residence describes the time for which this node has owned a task.
type residence struct {
	// endTime is when the task may leave.
	endTime time.Duration
	// standbyTime is when its standbys may change.
	standbyTime time.Duration
	retryDelay  time.Duration
	isChanging  bool
	// moveID is that of all moves that the homer starts for the task, or 0 before the first. An abandoned move leaves it in the record.
	moveID uint32
}

func newHomer(shared *view, mover *mover) *homer {
	h := &homer{view: shared, mover: mover, residences: map[ident.TaskID]*residence{}}
	h.alarm = platform.NewAlarm(h.env.Clock, h.startNextChange)
	return h
}

// recordChange must precede that of the moveTracker.
func (h *homer) recordChange(id ident.TaskID) {
	task, found := h.state.Task(id)
	if !found || task.Owner != h.env.Self {
		delete(h.residences, id)
		return
	}
	if h.residences[id] != nil {
		return
	}
	now, started := h.env.Clock.Now(), &residence{}
	if task.Witnesses.Generation > 0 {
		duration := h.env.Network.TimeScale().ScaleInterval(minResidence)
		if hasCostlyStandby(h.state, task) {
			duration *= costlyResidenceFactor
		}
		started.endTime, started.standbyTime = now+duration, now+duration
	}
	if h.moves.mayBeMovingOnRequest(id) {
		started.endTime = now + requestedResidence
	}
	h.residences[id] = started
}

// HomingMeters are the measurements by which a node paces the moves of its tasks toward their homes.
type HomingMeters struct {
	// MeasureLog returns the size of this node's replica of a log.
	MeasureLog func(ident.TaskID) int64
	IsCellBusy func() bool
}

// EnableHoming starts those moves.
func (s *Scheduler) EnableHoming(meters HomingMeters) {
	s.homer.meters = meters
	phase := rendezvous.NewKey("homing", s.homer.env.Self.Name).Score("") % uint64(homingInterval) // Nodes may start together.
	s.homer.alarm.Reset(time.Duration(phase))
}

// startNextChange prefers the moves of owners to the changes of standbys, and busy tasks to idle ones.
func (h *homer) startNextChange() {
	h.alarm.Reset(h.env.Network.TimeScale().ScaleInterval(homingInterval))
	own, found := h.state.Node(h.env.Self.Name)
	if !h.state.HasGeography() || !found || own.Status != controlstate.NodeUp || h.changeCount >= maxHomingCount || h.env.Clock.Now() < h.nextChangeTime {
		return
	}
	tasks := slices.DeleteFunc(sortBusiestFirst(h.state.TasksOwnedBy(h.env.Self.Name)), func(task *controlstate.Task) bool {
		stay := h.residences[task.ID]
		return stay == nil || stay.isChanging || task.IsLogOnly || task.Witnesses.Generation == 0 ||
			h.moves.mayBeMoving(task.ID) && task.MoveID != stay.moveID
	})
	for _, review := range [...]func(*placement.Planner, *controlstate.Task) bool{h.reviewOwner, h.reviewStandbys} {
		for _, task := range tasks {
			if review(h.newPlanner(), task) {
				return
			}
		}
	}
}

// reviewOwner starts the move of task, if it needs one and the budget admits it.
func (h *homer) reviewOwner(planner *placement.Planner, task *controlstate.Task) (needsChange bool) {
	now, stay := h.env.Clock.Now(), h.residences[task.ID]
	if now < stay.endTime {
		return false
	}
	target := planner.ChooseCheaperOwner(task, h.isSettled)
	if target == nil || !h.isWorthCopy(task, target.Member.Name) {
		return false
	}
	if h.admitChange(task, target.Member.Name) {
		if stay.moveID == 0 {
			stay.moveID = drawMoveID(h.env, false)
		}
		planned := move{task: task.ID, target: target.Member.Name, deadline: now + maxReadinessTimeout, isOptional: true, id: stay.moveID}
		h.mover.startMove(planned, h.startChange(stay))
	}
	return true
}

// reviewStandbys is reviewOwner for a distant standby.
func (h *homer) reviewStandbys(planner *placement.Planner, task *controlstate.Task) (needsChange bool) {
	stay := h.residences[task.ID]
	if h.env.Clock.Now() < stay.standbyTime || !h.isWorthCopy(task, "") {
		return false
	}
	standbys, found := planner.ChooseNearerStandbys(task, h.isSettled)
	if found && standbys.First != task.Standby && h.hasAdjacentStandby(task) && h.meters.IsCellBusy() {
		return false // The change would save only backhaul, and its copy would take airtime.
	}
	if found && h.admitChange(task, "") {
		h.mover.submitOperation(newSetStandby(task, standbys), h.startChange(stay))
	}
	return found
}

func (h *homer) hasAdjacentStandby(task *controlstate.Task) bool {
	owner, _ := h.state.Node(task.Owner.Name)
	standby, found := h.state.Node(task.Standby)
	return found && h.state.CountHops(owner.GetCell(), standby.GetCell()) == 1
}

func (h *homer) isSettled(name string) bool {
	return h.getCondition(name) < placement.Suspected && h.history.getUptime(name) >= minTargetUptime
}

// countCopiedBytes returns what target, which is "" for a new standby, has to receive.
func (h *homer) countCopiedBytes(task *controlstate.Task, target string) int64 {
	if target != "" && (target == task.Standby || target == task.SecondStandby) {
		return 0
	}
	return h.meters.MeasureLog(task.ID)
}

func (h *homer) isWorthCopy(task *controlstate.Task, target string) bool {
	const idleBytesPerSecond = 1 << 10
	return h.countCopiedBytes(task, target) <= max(int64(task.KiBPerSecond)<<10, idleBytesPerSecond)*int64(paybackTime/time.Second)
}

// admitChange charges a change. A node that is behind still makes half as many at a time, because distance may be the cause.
func (h *homer) admitChange(task *controlstate.Task, target string) bool {
	now, budget := h.env.Clock.Now(), h.env.Budget
	if !budget.AdmitOptional(platform.WorkMove) && (h.changeCount >= maxHomingCount/2 || !budget.IsBehind() || budget.AwaitsRoutes() || !budget.AdmitRepair(platform.WorkMove)) {
		return false
	}
	h.nextChangeTime = now + uplinkShareDivisor*h.env.Network.MeasureUplink().ComputeSendTime(h.countCopiedBytes(task, target))
	if h.meters.IsCellBusy() {
		h.nextChangeTime = max(h.nextChangeTime, now+busyCellFactor*h.env.Network.TimeScale().ScaleInterval(homingInterval))
	}
	return true
}

// startChange returns the callback of a change. Each change of one task doubles the wait for its next.
func (h *homer) startChange(stay *residence) (done func(error)) {
	stay.isChanging = true
	h.changeCount++
	return func(err error) {
		h.changeCount--
		stay.retryDelay = backoff.DoubleDelay(stay.retryDelay, homingInterval, unreadyTargetPenalty)
		if errors.Is(err, errLaunchFailed) {
			stay.retryDelay = unreadyTaskPenalty
		}
		stay.isChanging, stay.standbyTime = false, h.env.Clock.Now()+stay.retryDelay
		if err != nil {
			stay.endTime = max(stay.endTime, stay.standbyTime)
		}
	}
}
