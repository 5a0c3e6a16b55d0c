package standby

import (
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/taskcode"
)

// mayRunHandler reports false while the owner may be isolating the task's handler, which could end this node too.
// A restarted node cannot know that before it has rejoined.
func (s *standby) mayRunHandler() bool {
	record, found := s.control.State().Task(s.id)
	if !found {
		return true
	}
	pipeline, _ := s.control.State().Pipeline(s.id.Pipeline())
	s.awaitsStability = taskcode.FindIsolatedLauncher(s.launcher, pipeline.GetTaskStage(s.id).GetHandler()) != nil &&
		(!s.control.State().IsLive(s.env.Self) || taskcode.NeedsIsolation(record.GetPreviousBaseBallot(), s.stableBallot))
	if s.awaitsStability && s.env.Clock.Now() >= s.nextStabilityReadTime && s.logs.IsReplicaCurrent(s.id) {
		s.readStableBallot()
	}
	return !s.awaitsStability
}

func (s *standby) readStableBallot() {
	s.nextStabilityReadTime = s.env.Clock.Now() + standbyTickInterval
	steplog.LoadHistory(s.env.Clock, s.replica, s.replica.CommitIndex(), nil, func(history *steplog.History, err error) {
		s.hasReadStability = true
		if pipeline, found := s.control.State().Pipeline(s.id.Pipeline()); found && err == nil && !s.hasEnded {
			s.stableBallot = max(s.stableBallot, history.State.StableBallot())
			s.keepInstanceLaunched(pipeline)
		}
	})
}
