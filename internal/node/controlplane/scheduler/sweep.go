package scheduler

import (
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
)

const (
	sweepInterval = 2 * time.Second
	// sweepsPerExtraShare is how often a sweep also covers the share of another voter, each in turn. Any one voter
	// therefore reviews everything in the end, whatever the others do.
	sweepsPerExtraShare = 4
	// A sweep reviews pipelinesPerBatch pipelines in one event, and the next ones after batchInterval.
	pipelinesPerBatch = 32
	batchInterval     = 10 * time.Millisecond
	// removalTimeout is how long a member is Down before its record is removed. It may still join again afterwards.
	removalTimeout = 2 * time.Minute
)

// sweeper periodically reviews this voter's share of the pipelines and of the members that are Down.
type sweeper struct {
	*view
	proposer   *proposer
	rebalancer *rebalancer
	alarm      *platform.Alarm
	sweepCount int
}

func newSweeper(shared *view, proposer *proposer, mover *mover) *sweeper {
	s := &sweeper{view: shared, proposer: proposer, rebalancer: newRebalancer(shared, mover)}
	s.alarm = platform.NewAlarm(s.env.Clock, s.runSweep)
	s.alarm.Reset(s.addJitter(sweepInterval))
	return s
}

// addJitter keeps the voters from sweeping at the same time, and so from planning on the same free capacity.
func (s *sweeper) addJitter(delay time.Duration) time.Duration {
	return delay*3/4 + time.Duration(s.env.Random.Int64N(int64(delay/2)))
}

func (s *sweeper) scheduleEarlySweep() { s.alarm.FireWithin(s.addJitter(2 * s.getBackoff())) }

// handleUpNode sweeps early, because the node may be the one that a task waits for. In a large cluster some node joins
// all the time, so there a task must lack its owner or its standby.
func (s *sweeper) handleUpNode() {
	if s.state.CountNodes() < minLargeClusterSize || len(s.state.TasksOwnedBy("")) > 0 || len(s.state.TasksWithStandby("")) > 0 {
		s.scheduleEarlySweep()
	}
}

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

	var ids []ident.PipelineID
	rankPipeline := s.newPipelineRanker()
	for _, pipeline := range s.state.Pipelines() {
		if isCovered(rankPipeline(pipeline.ID)) {
			ids = append(ids, pipeline.ID)
		}
	}
	for index := pipelinesPerBatch; index < len(ids); index += pipelinesPerBatch {
		batch := ids[index:min(len(ids), index+pipelinesPerBatch)]
		s.env.Clock.AfterFunc(time.Duration(index/pipelinesPerBatch)*batchInterval, func() {
			s.proposer.proposePlan(func(p *plan) { p.reviewPipelines(batch...) })
		})
	}
	s.proposer.proposePlan(func(p *plan) {
		p.reviewPipelines(ids[:min(len(ids), pipelinesPerBatch)]...)
		for _, node := range s.state.Nodes() {
			name := node.Member.Name
			if node.Status == controlstate.NodeDown && s.history.getDowntime(name) >= removalTimeout && isCovered(s.rankSelf(name)) {
				p.removeNode(node)
			}
		}
	})
	s.rebalancer.startRound()
}
