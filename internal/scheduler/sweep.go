package scheduler

import (
	"cmp"
	"maps"
	"time"

	"furrow.example/furrow/internal/controlstate"
	"furrow.example/furrow/internal/ident"
	"furrow.example/furrow/internal/platform"
)

const (
	sweepInterval = 2 * time.Second
	// sweepsPerExtraShare is how often a sweep also covers the share of another voter, each in turn. Any one voter
	// therefore reviews everything in the end, whatever the others do.
	sweepsPerExtraShare = 4
	// removalTimeout is how long a member is Down before its record is removed. It may still join again afterwards.
	removalTimeout = 2 * time.Minute
	// moveDeadlineRetention outlasts the interval at which a voter covers the share of another.
	moveDeadlineRetention = 3 * time.Minute
)

// sweeper periodically reviews this voter's share of the pipelines and of the members that are Down.
type sweeper struct {
	*view
	proposer   *proposer
	rebalancer *rebalancer
	alarm      *platform.Alarm
	sweepCount int
	// moveDeadlines holds, for each standby in its owner's zone, when a move to it would have ended.
	moveDeadlines map[standbyRole]time.Duration
}

type standbyRole struct {
	task  ident.TaskID
	epoch uint64
	node  string
}

func newSweeper(shared *view, proposer *proposer, mover *mover) *sweeper {
	s := &sweeper{view: shared, proposer: proposer, rebalancer: newRebalancer(shared, mover), moveDeadlines: map[standbyRole]time.Duration{}}
	s.alarm = platform.NewAlarm(s.env.Clock, s.runSweep)
	s.alarm.Reset(s.addJitter(sweepInterval))
	return s
}

// addJitter keeps the voters from sweeping at the same time, and so from planning on the same free capacity.
func (s *sweeper) addJitter(delay time.Duration) time.Duration {
	return delay*3/4 + time.Duration(s.env.Random.Int64N(int64(delay/2)))
}

func (s *sweeper) scheduleEarlySweep() { s.alarm.FireWithin(s.addJitter(2 * s.getBackoff())) }

func (s *sweeper) runSweep() {
	s.alarm.Reset(s.addJitter(sweepInterval))
	if !s.canAct() {
		if s.control.IsVoter() {
			s.scheduleEarlySweep()
		}
		return
	}
	s.sweepCount++
	extraRank := 0
	if s.sweepCount%sweepsPerExtraShare == 0 {
		extraRank = s.sweepCount / sweepsPerExtraShare % max(1, len(s.state.Voters()))
	}
	isCovered := func(rank int) bool { return rank == 0 || rank == extraRank }

	now := s.env.Clock.Now()
	maps.DeleteFunc(s.moveDeadlines, func(_ standbyRole, deadline time.Duration) bool { return now >= deadline+moveDeadlineRetention })
	s.proposer.proposePlan(func(p *plan) {
		p.mayBeMoving = s.mayBeMoving
		rankPipeline := s.newPipelineRanker()
		for _, pipeline := range s.state.Pipelines() {
			if isCovered(rankPipeline(pipeline.ID)) {
				p.reviewPipelines(pipeline.ID)
			}
		}
		for _, node := range s.state.Nodes() {
			name := node.Member.Name
			if node.Status == controlstate.NodeDown && s.history.getDowntime(name) >= removalTimeout && isCovered(s.rankSelf(name)) {
				p.removeNode(node)
			}
		}
	})
	s.rebalancer.startRound()
}

// mayBeMoving keeps a sweep from undoing a move within a zone, of which only the node that started it knows.
func (s *sweeper) mayBeMoving(task *controlstate.Task) bool {
	role, now := standbyRole{task: task.ID, epoch: task.Epoch, node: task.Standby}, s.env.Clock.Now()
	s.moveDeadlines[role] = cmp.Or(s.moveDeadlines[role], now+MaxReadinessTimeout)
	return now < s.moveDeadlines[role]
}
