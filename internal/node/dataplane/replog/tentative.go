package replog

import (
	"slices"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

// OpenTentatively starts the first round of a failover whose assignment has been proposed but has not committed.
//
// That round is safe for any node at any time: a fence only stops earlier epochs, and the copied entries are immutable
// and named by the epoch that created them. The Log stays in phaseFencing, and so neither appends nor publishes a
// manifest, until Open confirms that expected.Epoch belongs to this node.
func (s *Service) OpenTentatively(expected *controlstate.Task) {
	if s.logs[expected.ID] != nil || expected.Witnesses.Generation == 0 || isSalvage(expected) ||
		s.replicas.GetOrCreate(expected.ID).Accepted().Epoch >= expected.Epoch {
		return
	}
	log := s.Open(expected, nil)
	for _, name := range [...]string{expected.Standby, expected.SecondStandby} {
		if standby, found := s.control.State().Node(name); found && !log.isFenced {
			candidate := log.addFollower(standby.Member)
			candidate.urgentBytes = recoveryUrgentBytes
			log.followers = append(log.followers, candidate)
		}
	}
}

func (l *Log) isTentative() bool { return l.observer == nil }

// confirmAssignment continues a tentative Log with the committed assignment. Its fence counts only for the assigned witnesses.
func (l *Log) confirmAssignment(task *controlstate.Task, observer Observer) {
	l.observer = observer
	if fenced := l.witnesses.current; fenced.Generation != task.Witnesses.Generation || !slices.Equal(fenced.Members, task.Witnesses.Members) {
		l.witnesses = newWitnessClient(&l.session, task.Witnesses, l.service.proposer)
	}
	l.scheduleAdvance()
}
