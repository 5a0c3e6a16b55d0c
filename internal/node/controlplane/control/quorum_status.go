package control

import (
	"fmt"
	"slices"

	"furrow.example/furrow/internal/model/ident"
)

// QuorumStatus is the result of one probe of the voters.
type QuorumStatus struct {
	HasQuorum bool
	// SilentVoters holds the sorted names of the voters that did not answer, or have lost their disks.
	SilentVoters []string
	// Reason says, unless HasQuorum, what the cluster waits for.
	Reason string
}

// InspectQuorum is CheckQuorum for an operator. It also waits for each voter that the view shows as live.
func (s *Service) InspectQuorum(done func(QuorumStatus)) {
	timeout := quorumTimeout
	if !s.view.HasCluster() {
		timeout = 0 // There is no voter to wait for.
	}
	s.group.FindSilentVoters(s.state.IsLive, timeout, func(silent []ident.Member, hasQuorum bool) {
		status := QuorumStatus{HasQuorum: hasQuorum, SilentVoters: slices.Sorted(slices.Values(listNames(silent)))}
		if !hasQuorum {
			status.Reason = s.explainMissingQuorum(status.SilentVoters)
		}
		done(status)
	})
}

// ListSilentVoters passes done the QuorumStatus.SilentVoters of InspectQuorum.
func (s *Service) ListSilentVoters(done func(names []string)) {
	s.InspectQuorum(func(status QuorumStatus) { done(status.SilentVoters) })
}

func (s *Service) explainMissingQuorum(silentVoters []string) string {
	voterCount := len(s.group.Config().Voters)
	switch {
	case !s.view.HasCluster():
		return s.explainMissingCluster()
	case s.founder.isWaiting():
		return s.founder.explainWait()
	case 2*len(silentVoters) < voterCount:
		return fmt.Sprintf("waiting for the voters %v; restarted voters resume without them after 7 s "+
			"only if disk marks show a majority, and at least three voters, to be intact", silentVoters)
	}
	return fmt.Sprintf("waiting for the voters %v; %d of %d answer", silentVoters, voterCount-len(silentVoters), voterCount)
}

func (l local) explainMissingCluster() string {
	return fmt.Sprintf("node %q knows no cluster: check its join addresses, or bootstrap a new cluster", l.env.Self.Name)
}
