package stubfleet

import (
	"math"
	"time"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

const (
	// A stub sends heartbeats for heartbeatLeadTime before a fault, and as long after a fade.
	heartbeatLeadTime = 500 * time.Millisecond
	meanFadeInterval  = time.Minute
	medianDowntime    = 15 * time.Second
	downtimeSigma     = 1.2
	// restartShare of the nodes that leave return with another incarnation.
	restartShare = 0.44
	// meanLoadReportInterval separates the reports of one node's load.
	meanLoadReportInterval = 100 * time.Second
	requestTimeout         = 5 * time.Minute
)

// StartChurn starts the fades, the churn and the reports of scenarios/two_thousand_nodes.yaml.
func (f *Fleet) StartChurn() {
	for _, s := range f.stubs {
		f.repeatRandomly(meanLoadReportInterval, s.reportLoad)
		f.scheduleWitnessReview(s)
	}
	for _, s := range f.stubs[observerStubCount:] {
		f.repeatRandomly(meanFadeInterval, s.fade)
		f.repeatRandomly(s.class.meanUptime, func() {
			s.leave(time.Duration(float64(medianDowntime) * math.Exp(downtimeSigma*f.World.Random.NormFloat64())))
		})
	}
}

// LoseZones makes the stubs of the first count zones leave together for downtime, except those that are observers or in another fault.
func (f *Fleet) LoseZones(count int, downtime time.Duration) {
	for _, s := range f.stubs[observerStubCount:] {
		if s.index%zoneCount < count {
			s.leave(downtime)
		}
	}
}

func (f *Fleet) repeatRandomly(meanInterval time.Duration, action func()) {
	f.World.After(time.Duration(f.World.Random.ExpFloat64()*float64(meanInterval)), func() {
		action()
		f.repeatRandomly(meanInterval, action)
	})
}

// startFault isolates the stub for duration, after its observers have heard it. It does nothing during another fault.
func (s *stub) startFault(duration time.Duration, onStart, onEnd func()) {
	if s.isBusy {
		return
	}
	world := s.fleet.World
	s.isBusy = true
	s.startHeartbeats()
	world.After(heartbeatLeadTime, func() { world.Isolate(s.host.Name); onStart() })
	world.After(heartbeatLeadTime+duration, func() { world.Rejoin(s.host.Name); onEnd() })
	world.After(2*heartbeatLeadTime+duration, func() { s.isSendingHeartbeats = false })
	world.After(3*heartbeatLeadTime+duration, func() { s.isBusy = false })
}

func (s *stub) fade() {
	s.startFault(100*time.Millisecond+s.fleet.World.DrawDuration(200*time.Millisecond), func() {}, func() {})
}

func (s *stub) leave(downtime time.Duration) {
	f := s.fleet
	s.startFault(downtime, func() {
		s.lossTime = f.World.Now()
		f.meter.recordLoss(f.state.TasksOwnedBy(s.host.Name), s.lossTime)
	}, func() {
		if s.lossTime = 0; f.World.DrawChance(restartShare) {
			s.host.Crash()
			s.host.Start()
		} else {
			f.meter.recordReturn(f.state.TasksOwnedBy(s.host.Name))
		}
		s.join()
	})
}

func (s *stub) join() {
	if s.isJoining || s.lossTime != 0 || s.fleet.state.IsLive(s.env.Self) {
		return
	}
	s.isJoining = true
	s.fleet.agent.Control.Propose(0, []controlstate.Operation{s.newJoin()}, requestTimeout, func([]error, error) {
		s.isJoining = false
		s.join()
	})
}

func (f *Fleet) handleChange(change controlstate.Change) {
	for _, name := range change.Nodes {
		if s := f.stubByName[name]; s != nil && s.lossTime == 0 && !s.isJoining && f.state.IsDown(name) {
			f.meter.falseVerdictCount++
			s.join()
		}
	}
	for _, id := range change.Tasks {
		if task, found := f.state.Task(id); found && f.stubByName[task.Owner.Name] != nil && f.stubByName[task.Owner.Name].lossTime == 0 {
			f.meter.recordOwner(id, f.World.Now())
		}
	}
}
